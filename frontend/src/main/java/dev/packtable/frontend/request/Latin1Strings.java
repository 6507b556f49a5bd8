package dev.packtable.frontend.request;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** Converts between text and the store's byte strings, in which each {@code char} is one byte. */
public final class Latin1Strings {
    private Latin1Strings() {}

    public static String fromText(String text) {
        return new String(text.getBytes(UTF_8), ISO_8859_1);
    }

    /** Bytes that are not UTF-8 become U+FFFD. */
    public static String toText(String byteString) {
        return new String(byteString.getBytes(ISO_8859_1), UTF_8);
    }

    public static boolean isUtf8(String byteString) {
        return fromText(toText(byteString)).equals(byteString);
    }

    /** Returns the bytes in Base64 if {@link #toText} would lose some of them, and otherwise null. */
    public static @Nullable String toBase64UnlessUtf8(String byteString) {
        return isUtf8(byteString) ? null : Base64.getEncoder().encodeToString(byteString.getBytes(ISO_8859_1));
    }
}
