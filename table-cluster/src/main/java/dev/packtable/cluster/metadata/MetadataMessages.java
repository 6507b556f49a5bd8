package dev.packtable.cluster.metadata;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.packtable.cluster.proto.MetadataWrite;
import dev.packtable.cluster.runtime.UnknownFields;

/** Parses metadata writes, and refuses one that this release could apply only in part. */
public final class MetadataMessages {
    private MetadataMessages() {}

    /** Throws {@link IllegalArgumentException} if {@code command} is malformed, or has an unknown condition or mutation. */
    public static MetadataWrite parseWrite(ByteString command) {
        MetadataWrite write;
        try {
            write = MetadataWrite.parseFrom(command);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("the metadata write is malformed", e);
        }
        UnknownFields.checkAbsent(write);
        for (MetadataWrite.Check check : write.getChecksList()) {
            UnknownFields.checkAbsent(
                    check,
                    switch (check.getKindCase()) {
                        case VERSION_EQUALS -> check.getVersionEquals();
                        case NONE_NEWER -> check.getNoneNewer();
                        case SAME_GENERATION -> check;
                        case KIND_NOT_SET ->
                            throw new IllegalArgumentException("the write has a condition of an unknown kind");
                    });
        }
        for (MetadataWrite.Change change : write.getChangesList()) {
            UnknownFields.checkAbsent(
                    change,
                    switch (change.getKindCase()) {
                        case PUT -> change.getPut();
                        case PUT_IN_OUTBOX -> change.getPutInOutbox();
                        case DELETE -> change.getDelete();
                        case KIND_NOT_SET ->
                            throw new IllegalArgumentException("the write has a mutation of an unknown kind");
                    });
        }
        return write;
    }
}
