package dev.packtable.frontend.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.ObjectId;
import dev.packtable.store.TreeEntry;
import java.io.IOException;
import java.io.OutputStream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.jspecify.annotations.Nullable;

/**
 * Streams a page of a tree as JSON. Writing the entries is most of the cost of a cached listing, so it copies bytes, where a JSON
 * generator takes several times as long. Not thread-safe.
 */
final class TreeListingWriter {
    private static final int BUFFER_BYTES = 8 << 10;
    private static final byte[] FIRST_ENTRY_START = toBytes("{\"name\":\"");
    private static final byte[] ENTRY_START = toBytes(",{\"name\":\"");
    private static final byte[] PATH_START = toBytes("\",\"path\":\"");
    private static final byte[] ENTRY_END = toBytes("\"}");
    private static final boolean[] IS_PLAIN_BY_BYTE = new boolean[256];

    /** By {@link #getModeIndex}: the fields from the end of a name or path to the start of the ID. */
    private static final byte[][] FIELDS_BY_MODE = new byte[32][];

    static {
        for (int value = ' '; value <= '~'; value++) {
            IS_PLAIN_BY_BYTE[value] = value != '"' && value != '\\';
        }
        for (FileMode mode : new FileMode[] {
            FileMode.TREE, FileMode.REGULAR_FILE, FileMode.EXECUTABLE_FILE, FileMode.SYMLINK, FileMode.GITLINK
        }) {
            FIELDS_BY_MODE[getModeIndex(mode.getBits())] = toBytes("\",\"mode\":\"%06o\",\"type\":\"%s\",\"id\":\""
                    .formatted(mode.getBits(), Constants.typeString(mode.getObjectType())));
        }
    }

    private final OutputStream output;
    private final boolean hasPaths;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private int length;
    private boolean hasEntry;

    /** With {@code hasPaths}, each entry has its path beside its name. */
    TreeListingWriter(OutputStream output, boolean hasPaths) throws IOException {
        this.output = output;
        this.hasPaths = hasPaths;
        writeText("{\"entries\":[");
    }

    /** The entry's path is the first {@code pathLength} bytes of {@code path}, and its name starts at {@code nameStart}. */
    void writeEntry(
            byte[] path,
            int nameStart,
            int pathLength,
            TreeEntry entry,
            @Nullable Long sizeBytes,
            @Nullable ObjectId lastCommitId)
            throws IOException {
        writeBytes(hasEntry ? ENTRY_START : FIRST_ENTRY_START);
        hasEntry = true;
        boolean isPlain = isPlain(path, pathLength);
        writeValue("name", path, nameStart, pathLength, isPlain);
        if (hasPaths) {
            writeBytes(PATH_START);
            writeValue("path", path, 0, pathLength, isPlain);
        }
        writeBytes(FIELDS_BY_MODE[getModeIndex(entry.mode())]);
        writeId(entry.id());
        if (lastCommitId != null) {
            writeText("\",\"last_commit_id\":\"");
            writeId(lastCommitId);
        }
        if (sizeBytes != null) {
            writeText("\",\"size_bytes\":" + sizeBytes + "}");
        } else {
            writeBytes(ENTRY_END);
        }
    }

    /** {@code nextPageToken} is Base64, which needs no escapes. */
    void finishPage(@Nullable String nextPageToken) throws IOException {
        writeText("],\"next_page_token\":" + (nextPageToken == null ? "null" : '"' + nextPageToken + '"') + "}\n");
        drainBuffer();
    }

    /** Writes the content of a JSON string, and leaves a string open: its own, or that of the field's Base64 form. */
    private void writeValue(String field, byte[] bytes, int start, int end, boolean isPlain) throws IOException {
        if (isPlain) {
            writeBytes(bytes, start, end - start);
            return;
        }
        String byteString = new String(bytes, start, end - start, ISO_8859_1);
        writeBytes(JsonStringEncoder.getInstance().quoteAsUTF8(Latin1Strings.toText(byteString)));
        String base64 = Latin1Strings.toBase64UnlessUtf8(byteString);
        if (base64 != null) {
            writeText("\",\"" + field + "_base64\":\"" + base64);
        }
    }

    private void writeId(ObjectId id) throws IOException {
        int digitCount = 2 * id.getLength();
        if (digitCount > buffer.length - length) {
            drainBuffer();
        }
        id.copyTo(buffer, length);
        length += digitCount;
    }

    private void writeText(String text) throws IOException {
        writeBytes(toBytes(text));
    }

    private void writeBytes(byte[] bytes) throws IOException {
        writeBytes(bytes, 0, bytes.length);
    }

    private void writeBytes(byte[] bytes, int start, int byteCount) throws IOException {
        if (byteCount > buffer.length - length) {
            drainBuffer();
            output.write(bytes, start, byteCount);
        } else {
            System.arraycopy(bytes, start, buffer, length, byteCount);
            length += byteCount;
        }
    }

    private void drainBuffer() throws IOException {
        output.write(buffer, 0, length);
        length = 0;
    }

    /** Returns whether JSON takes the first {@code byteCount} bytes as they are. */
    private static boolean isPlain(byte[] bytes, int byteCount) {
        boolean isPlain = true;
        for (int i = 0; i < byteCount; i++) {
            isPlain &= IS_PLAIN_BY_BYTE[Byte.toUnsignedInt(bytes[i])];
        }
        return isPlain;
    }

    /** Combines the type and an executable bit of a canonical mode. */
    private static int getModeIndex(int mode) {
        return ((mode & FileMode.TYPE_MASK) >> 11) | (mode & 1);
    }

    private static byte[] toBytes(String text) {
        return text.getBytes(ISO_8859_1);
    }
}
