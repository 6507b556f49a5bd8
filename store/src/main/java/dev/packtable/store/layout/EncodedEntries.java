package dev.packtable.store.layout;

import dev.packtable.store.segment.SegmentWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** The entries of a small push, which can be appended to a segment without any read. They refer to the spool of its pack. */
public final class EncodedEntries {
    /** Entries with the same {@code groupKey} have the same readers. A delta's base in the same push has no higher key. */
    private record Entry(long groupKey, Consumer<SegmentWriter> appender) {}

    private final List<Entry> entries = new ArrayList<>();
    private long payloadBytes;

    void addEntry(long groupKey, int entryBytes, Consumer<SegmentWriter> appender) {
        entries.add(new Entry(groupKey, appender));
        payloadBytes += entryBytes;
    }

    public long getPayloadBytes() {
        return payloadBytes;
    }

    /** Appends the entries of several pushes, by repository and type, so that a reader of trees reads few blobs. */
    public static void appendAll(List<EncodedEntries> pushes, SegmentWriter writer) {
        List<Entry> sorted = pushes.stream()
                .flatMap(push -> push.entries.stream())
                .sorted(Comparator.comparingLong(Entry::groupKey))
                .toList();
        for (int i = 0; i < sorted.size(); i++) {
            if (i > 0 && sorted.get(i).groupKey() != sorted.get(i - 1).groupKey()) {
                writer.finishGroup();
            }
            sorted.get(i).appender().accept(writer);
        }
    }
}
