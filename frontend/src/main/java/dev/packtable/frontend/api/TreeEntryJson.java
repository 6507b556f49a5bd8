package dev.packtable.frontend.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.ObjectId;
import dev.packtable.store.TreeEntry;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.jspecify.annotations.Nullable;

/**
 * An entry in a listing of a tree. Writing these is most of the cost of a cached listing, so they are not converted to text first.
 *
 * @param path a byte string, which is only a name unless {@code isRecursive} holds
 */
@JsonSerialize(using = TreeEntryJson.Serializer.class)
record TreeEntryJson(
        String path,
        boolean isRecursive,
        TreeEntry entry,
        @Nullable Long sizeBytes,
        @Nullable ObjectId lastCommitId) {
    static final class Serializer extends JsonSerializer<TreeEntryJson> {
        private static final SerializableString NAME = new SerializedString("name");
        private static final SerializableString PATH = new SerializedString("path");
        private static final SerializableString ID = new SerializedString("id");

        /** There are five modes. */
        private static final Map<Integer, SerializableString> FIELDS_BY_MODE = new ConcurrentHashMap<>();

        @Override
        public void serialize(TreeEntryJson item, JsonGenerator output, SerializerProvider provider)
                throws IOException {
            byte[] path = item.path.getBytes(ISO_8859_1);
            output.writeStartObject();
            writeBytesField(output, NAME, path, item.path.lastIndexOf('/') + 1);
            if (item.isRecursive) {
                writeBytesField(output, PATH, path, 0);
            }
            output.writeRaw(FIELDS_BY_MODE.computeIfAbsent(item.entry.mode(), _ -> formatModeFields(item.entry)));
            byte[] id = new byte[item.entry.id().getFormat().getHexLength()];
            item.entry.id().copyTo(id, 0);
            output.writeFieldName(ID);
            output.writeRawUTF8String(id, 0, id.length);
            if (item.sizeBytes != null) {
                output.writeNumberField("size_bytes", item.sizeBytes);
            }
            if (item.lastCommitId != null) {
                output.writeStringField("last_commit_id", item.lastCommitId.name());
            }
            output.writeEndObject();
        }

        private static SerializableString formatModeFields(TreeEntry entry) {
            return new SerializedString(",\"mode\":\"%s\",\"type\":\"%s\""
                    .formatted(
                            entry.formatMode(),
                            Constants.typeString(FileMode.fromBits(entry.mode()).getObjectType())));
        }

        private static void writeBytesField(JsonGenerator output, SerializableString field, byte[] bytes, int start)
                throws IOException {
            boolean isPlainAscii = true;
            for (int i = start; i < bytes.length; i++) {
                isPlainAscii &= bytes[i] >= ' ' && bytes[i] != '"' && bytes[i] != '\\';
            }
            output.writeFieldName(field);
            if (isPlainAscii) {
                output.writeRawUTF8String(bytes, start, bytes.length - start);
                return;
            }
            String byteString = new String(bytes, start, bytes.length - start, ISO_8859_1);
            output.writeString(Latin1Strings.toText(byteString));
            String base64 = Latin1Strings.toBase64UnlessUtf8(byteString);
            if (base64 != null) {
                output.writeStringField(field.getValue() + "_base64", base64);
            }
        }
    }
}
