package dev.packtable.store;

import java.util.Locale;

/** The first hexadecimal digits of an object ID, in lower case. */
public record AbbreviatedObjectId(String name) {
    public AbbreviatedObjectId {
        name = name.toLowerCase(Locale.ROOT);
    }

    /** Returns whether {@code text} is a prefix, or the whole, of an ID of {@code format}. */
    public static boolean isId(String text, ObjectFormat format) {
        return text.length() >= 2 && text.length() <= format.getHexLength() && ObjectId.isHexadecimal(text);
    }

    public boolean isPrefixOf(ObjectId id) {
        return id.name().startsWith(name);
    }
}
