package dev.packtable.cluster.metadata;

import dev.packtable.cluster.proto.GroupSplit;
import dev.packtable.cluster.proto.HistoryPosition;
import dev.packtable.cluster.proto.SummaryRecord;
import dev.packtable.cluster.proto.SummaryRecordOrBuilder;
import java.util.List;

/** What a {@link MetadataState} knows without its cells, at one log index. Thread-safe. */
public final class StateSummary {
    public static final StateSummary EMPTY =
            new StateSummary(SummaryRecord.getDefaultInstance(), new TermHistory(List.of()));

    private final SummaryRecord record;
    private final long termId;

    /** Shared with the state, which adds only terms that begin after this summary's version. */
    private final TermHistory terms;

    StateSummary(SummaryRecord record, TermHistory terms) {
        this.record = record;
        this.terms = terms;
        this.termId = terms.getLastTermId();
    }

    public long getAppliedIndex() {
        return record.getAppliedIndex();
    }

    public long getVersion() {
        return computeVersion(record);
    }

    static long computeVersion(SummaryRecordOrBuilder summary) {
        return summary.getVersionOffset() + summary.getAppliedIndex() + summary.getFollowerCount();
    }

    /** Returns the version of the last write that changed a cell. A snapshot does not record that of a delete. */
    public long getLastWriteVersion() {
        return record.getLastWriteVersion();
    }

    public HashRange getRange(long groupId) {
        return computeRange(groupId, record);
    }

    static HashRange computeRange(long groupId, SummaryRecordOrBuilder summary) {
        return new HashRange(groupId, HashRange.ofNewGroup(groupId).depth() + summary.getSplitsCount());
    }

    /** Returns the splits of which this group is the parent, oldest first. */
    public List<GroupSplit> getSplits() {
        return record.getSplitsList();
    }

    /** Returns the size of all keys and values. */
    public long getSizeBytes() {
        return record.getSizeBytes();
    }

    public long getTermId() {
        return termId;
    }

    public HistoryPosition getPosition() {
        return HistoryPosition.newBuilder()
                .setVersion(getVersion())
                .setTermId(termId)
                .build();
    }

    public boolean isHalted() {
        return record.getHalted();
    }

    /** Returns whether {@code observed} is outside the state's history, and no recovery has accepted that loss. */
    public boolean hasLost(HistoryPosition observed) {
        return hasLostInRecentTerm(observed) || hasLostInOldTerm(observed);
    }

    /** The part of {@link #hasLost} that {@link MetadataState#apply} omits, since replicas can differ in it. A leader must check it. */
    public boolean hasLostInOldTerm(HistoryPosition observed) {
        return observed.getVersion() > record.getVersionOffset() && terms.conflictsWithOldTerm(observed);
    }

    boolean hasLostInRecentTerm(HistoryPosition observed) {
        return observed.getVersion() > record.getVersionOffset()
                && (observed.getVersion() > getVersion() || !terms.contains(observed));
    }
}
