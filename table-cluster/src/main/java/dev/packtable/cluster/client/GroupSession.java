package dev.packtable.cluster.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.metadata.HashRange;
import dev.packtable.cluster.proto.HistoryPosition;
import dev.packtable.cluster.proto.Request;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** What a client remembers about one metadata group. Thread-safe. */
final class GroupSession {
    /** The writes whose outcomes the group may drop. */
    final Queue<ByteString> finishedIds = new ConcurrentLinkedQueue<>();

    private final long groupId;
    private final AtomicInteger depth;
    private final AtomicReference<HistoryPosition> observed =
            new AtomicReference<>(HistoryPosition.getDefaultInstance());

    GroupSession(HashRange range) {
        groupId = range.groupId();
        depth = new AtomicInteger(range.depth());
    }

    /**
     * Only the group's answers narrow the range, and a newer map does not. The group thus checks the observed position before a
     * request goes to a child, which would not notice that its parent had lost writes.
     */
    HashRange getRange() {
        return new HashRange(groupId, depth.get());
    }

    HistoryPosition getObserved() {
        return requireNonNull(observed.get());
    }

    void recordAnswer(long version, long termId, int answerDepth) {
        HistoryPosition position = HistoryPosition.newBuilder()
                .setVersion(version)
                .setTermId(termId)
                .build();
        observed.updateAndGet(last -> version > last.getVersion() ? position : last);
        if (answerDepth > depth.get()) {
            depth.accumulateAndGet(answerDepth, Math::max);
        }
    }

    Request.Builder newRequest() {
        return Request.newBuilder().setTabletId(groupId);
    }
}
