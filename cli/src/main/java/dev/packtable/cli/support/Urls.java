package dev.packtable.cli.support;

import java.net.URI;
import java.net.URISyntaxException;

/** Parses the URLs that operators type. */
public final class Urls {
    private Urls() {}

    /** Unlike {@link URI#create}, this does not quote {@code text}, which can hold a password, in its error. */
    public static URI parse(String text) {
        try {
            return new URI(text);
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException("invalid URL: " + e.getReason() + " at index " + e.getIndex());
        }
    }
}
