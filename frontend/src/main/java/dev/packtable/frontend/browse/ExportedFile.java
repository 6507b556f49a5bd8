package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.GitObject;
import dev.packtable.store.ObjectId;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.eclipse.jgit.attributes.Attributes;

/** A file's content after the conversions that its attributes select, as {@code git archive} applies them. */
record ExportedFile(long sizeBytes, ContentWriter writer) {
    static final ExportedFile EMPTY = new ExportedFile(0, _ -> {});

    private static final int BUFFER_BYTES = 8 << 10;
    private static final Pattern IDENT_KEYWORD = Pattern.compile("\\$Id(:[^$\n]?[^$\n ]*+ ?)?\\$");

    /** The names for which Java's byte order or byte order mark differs from git's. */
    private static final Map<String, String> JAVA_ENCODINGS = Map.of(
            "UTF-16",
            "x-UTF-16LE-BOM",
            "UTF-16LE-BOM",
            "x-UTF-16LE-BOM",
            "UTF-16BE-BOM",
            "UTF-16",
            "UTF-32",
            "X-UTF-32LE-BOM");

    @FunctionalInterface
    interface ContentWriter {
        void writeTo(OutputStream output) throws IOException;
    }

    static ExportedFile of(GitObject blob) {
        return new ExportedFile(blob.getSize(), output -> {
            try (InputStream input = blob.openStream()) {
                input.transferTo(output);
            }
        });
    }

    /** Converts line endings in a stream, and everything else on the heap. */
    ExportedFile applyAttributes(Attributes attributes, ObjectId blobId, CommitFormat format, StoreObjectReader reader)
            throws IOException {
        ExportedFile file = this;
        if (attributes.isSet("ident")) {
            file = file.rewrite(
                    reader, text -> IDENT_KEYWORD.matcher(text).replaceAll("\\$Id: " + blobId.name() + " \\$"));
        }
        String textKey = attributes.isUnspecified("text") ? "crlf" : "text";
        if ("crlf".equals(attributes.getValue("eol")) && !attributes.isUnset(textKey)) {
            file = file.convertToCrlf("auto".equals(attributes.getValue(textKey)));
        }
        String encoding = requireNonNullElse(attributes.getValue("working-tree-encoding"), "UTF-8")
                .toUpperCase(Locale.ROOT);
        Charset charset = CommitInfo.resolveCharset(JAVA_ENCODINGS.getOrDefault(encoding, encoding));
        if (!charset.equals(UTF_8) && charset.canEncode()) {
            file = file.rewrite(
                    reader,
                    text -> Latin1Strings.isUtf8(text) && charset.newEncoder().canEncode(Latin1Strings.toText(text))
                            ? new String(Latin1Strings.toText(text).getBytes(charset), ISO_8859_1)
                            : text);
        }
        return attributes.isSet("export-subst") ? file.rewrite(reader, format::expandKeywords) : file;
    }

    String readByteString() throws IOException {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        writer.writeTo(content);
        return content.toString(ISO_8859_1);
    }

    private ExportedFile rewrite(StoreObjectReader reader, UnaryOperator<String> conversion) throws IOException {
        // An ident keyword grows to 12 times its length.
        reader.reserveWorkingMemory(16 * sizeBytes);
        byte[] content = conversion.apply(readByteString()).getBytes(ISO_8859_1);
        return new ExportedFile(content.length, output -> output.write(content));
    }

    private ExportedFile convertToCrlf(boolean detectsBinary) throws IOException {
        CrlfEncoder statistics = new CrlfEncoder(OutputStream.nullOutputStream());
        writer.writeTo(statistics);
        return detectsBinary && !statistics.isPlainText(sizeBytes)
                ? this
                : new ExportedFile(
                        sizeBytes + statistics.insertedCount, output -> writer.writeTo(new CrlfEncoder(output)));
    }

    /** Inserts a CR before each LF that has none, and collects what {@code text=auto} decides by. */
    private static final class CrlfEncoder extends OutputStream {
        private static final String TEXT_CONTROL_CHARACTERS = "\b\t\n\f\033";

        private final OutputStream output;
        private long insertedCount;
        private long controlCount;
        private boolean hasCrOrNul;
        private byte previous;

        CrlfEncoder(OutputStream output) {
            this.output = output;
        }

        boolean isPlainText(long sizeBytes) {
            int endOfFileCount = previous == '\032' ? 1 : 0;
            return !hasCrOrNul && controlCount - endOfFileCount <= (sizeBytes - insertedCount - controlCount) / 128;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value});
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            ByteArrayOutputStream converted = new ByteArrayOutputStream(BUFFER_BYTES);
            for (int i = offset; i < offset + length; i++) {
                byte next = bytes[i];
                if (next == '\n' && previous != '\r') {
                    converted.write('\r');
                    insertedCount++;
                }
                hasCrOrNul |= next == '\r' || next == 0;
                if (next == 127 || (next >= 0 && next < ' ' && TEXT_CONTROL_CHARACTERS.indexOf(next) < 0)) {
                    controlCount++;
                }
                converted.write(next);
                previous = next;
                if (converted.size() >= BUFFER_BYTES) {
                    converted.writeTo(output);
                    converted.reset();
                }
            }
            converted.writeTo(output);
        }
    }
}
