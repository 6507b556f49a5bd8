package dev.packtable.cluster.runtime;

import com.google.protobuf.Message;

/**
 * Protocol Buffers skips the fields of a later release, including new cases of a {@code oneof}. Where that would change
 * a message's meaning, the reader refuses it with these checks.
 */
public final class UnknownFields {
    private UnknownFields() {}

    /**
     * Does not descend into nested messages.
     *
     * @throws IllegalArgumentException if one of {@code messages} has an unknown field
     */
    public static void checkAbsent(Message... messages) {
        for (Message message : messages) {
            if (!message.getUnknownFields().isEmpty()) {
                throw new IllegalArgumentException("%s has fields %s, which this release does not support"
                        .formatted(
                                message.getClass().getSimpleName(),
                                message.getUnknownFields().asMap().keySet()));
            }
        }
    }
}
