package dev.packtable.frontend.request;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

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
}
