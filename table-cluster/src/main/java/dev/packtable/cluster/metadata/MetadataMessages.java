package dev.packtable.cluster.metadata;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.packtable.cluster.proto.MetadataWrite;
import dev.packtable.cluster.runtime.UnknownFields;
import java.util.List;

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
        UnknownFields.checkAbsent(write, write.getSplit());
        checkConditionsKnown(write.getChecksList());
        checkMutationsKnown(write.getChangesList());
        for (MetadataWrite.Follower follower : write.getFollowersList()) {
            UnknownFields.checkAbsent(follower);
            checkConditionsKnown(follower.getChecksList());
            checkMutationsKnown(follower.getChangesList());
            checkMutationsKnown(follower.getConflictChangesList());
        }
        return write;
    }

    private static void checkConditionsKnown(List<MetadataWrite.Check> checks) {
        for (MetadataWrite.Check check : checks) {
            UnknownFields.checkAbsent(
                    check,
                    switch (check.getKindCase()) {
                        case VERSION_EQUALS -> check.getVersionEquals();
                        case NONE_NEWER -> check.getNoneNewer();
                        case COUNTER_AT_MOST -> check.getCounterAtMost();
                        case SAME_GENERATION -> check;
                        case KIND_NOT_SET ->
                            throw new IllegalArgumentException("the write has a condition of an unknown kind");
                    });
        }
    }

    private static void checkMutationsKnown(List<MetadataWrite.Change> changes) {
        for (MetadataWrite.Change change : changes) {
            UnknownFields.checkAbsent(
                    change,
                    switch (change.getKindCase()) {
                        case PUT -> change.getPut();
                        case PUT_IN_OUTBOX -> change.getPutInOutbox();
                        case INCREMENT -> change.getIncrement();
                        case DELETE -> change.getDelete();
                        case KIND_NOT_SET ->
                            throw new IllegalArgumentException("the write has a mutation of an unknown kind");
                    });
        }
    }
}
