package dev.packtable.cluster.client;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.metadata.HashRange;
import dev.packtable.cluster.proto.HistoryPosition;
import dev.packtable.cluster.proto.Request;
import java.util.ArrayDeque;
import java.util.Queue;

/** What a client remembers about one metadata group. Confined to the scheduler of its {@link MetadataClient}. */
final class GroupSession {
    /** The writes whose outcomes the group may drop. */
    final Queue<ByteString> finishedIds = new ArrayDeque<>();

    final WriteWindow writeWindow = new WriteWindow();

    private final long groupId;
    private int depth;
    private HistoryPosition observed = HistoryPosition.getDefaultInstance();

    GroupSession(HashRange range) {
        groupId = range.groupId();
        depth = range.depth();
    }

    /**
     * Only the group's answers narrow the range, and a newer map does not. The group thus checks the observed position before a
     * request goes to a child, which would not notice that its parent had lost writes.
     */
    HashRange getRange() {
        return new HashRange(groupId, depth);
    }

    HistoryPosition getObserved() {
        return observed;
    }

    void recordAnswer(long version, long termId, int answerDepth) {
        if (version > observed.getVersion()) {
            observed = HistoryPosition.newBuilder()
                    .setVersion(version)
                    .setTermId(termId)
                    .build();
        }
        depth = Math.max(depth, answerDepth);
    }

    Request.Builder newRequest() {
        return Request.newBuilder().setTabletId(groupId);
    }
}
