package dev.packtable.store.ingest;

import static org.eclipse.jgit.lib.Constants.R_HEADS;

import com.google.protobuf.ByteString;
import dev.packtable.store.PushRequest;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RefOverlay;
import dev.packtable.store.refs.RefTargetCheck;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.refs.SettingsChanges;
import dev.packtable.store.refs.StagedRefs;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.ClusterVersion;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Publishes a staged push on top of {@code state}: one conditional write for its segment, refs and ref log record. */
record PushCommitter(StoreServices services, RepositoryState state, StagedPush push, PushRequest request) {
    /**
     * Stores the refs as a layer, or returns null if the overlay can hold them. It reuses {@code earlierRefs} if it can, so
     * that frequent small pushes do not starve a push of many refs.
     */
    @Nullable
    StagedRefs stageRefs(@Nullable StagedRefs earlierRefs) {
        if (RefOverlay.canHold(services.runtime(), push.updates())) {
            return null;
        }
        if (earlierRefs != null && earlierRefs.isApplicableTo(state, push.updates())) {
            services.runtime().recordPath(RarePath.PUSH_REUSES_REF_LAYER);
            return earlierRefs;
        }
        return StagedRefs.write(services, state, push.updates(), push.getGraph(state.getLoader()));
    }

    /** Returns false after a conflict. {@code refs} is the result of {@link #stageRefs}. */
    boolean tryCommit(@Nullable StagedRefs refs, PoolTransaction transaction) {
        PoolWrite write = createWrite(refs);
        push.segment().ifPresent(segment -> segment.addTo(write, state.getLoader()));
        if (!(refs == null ? write.tryCommit() : transaction.tryCommitPausingPushes(write, state.getId()))) {
            return false;
        }
        push.segment()
                .ifPresent(segment -> StagedSegment.countPublishedBytes(
                        services.runtime(), segment.stored().record()));
        return true;
    }

    /** Returns the write that publishes all but the segment. */
    PoolWrite createWrite(@Nullable StagedRefs refs) {
        ObjectLoader loader = state.getLoader();
        PoolWrite write = state.startPushWrite().excludeFromGc(() -> push.computeReachable(loader));
        if (refs == null) {
            push.updates().forEach(update -> RefOverlay.addCell(write, state, update));
        } else {
            refs.addTo(write);
        }
        // A layer and the size both depend on the other refs.
        if (refs != null || SizeLimit.isSet(state)) {
            write.requireNoneNewer(PoolCell.REF.getRange(state.getId().member()));
        }
        chooseDefaultBranch(refs == null ? state.getRecord() : refs.record())
                .ifPresent(changed -> SettingsChanges.addChange(write, state, changed));
        appendLogEntries(write);

        if (push.hasDroppedHistory()) {
            write.put(PoolCell.GARBAGE.getKey(), ByteString.EMPTY);
            if (services.metadata().isEnabled(ClusterVersion.V4)) {
                write.add(PoolCell.UNFOLDED_LOSS.createPut(
                        ByteString.EMPTY, state.getId().member()));
            }
        }
        checkPublishedRefs(refs);
        return write;
    }

    /** The version of a write orders its entry, so each further part needs a follower. */
    private void appendLogEntries(PoolWrite write) {
        List<PushRequest> parts = request.parts();
        RefLog.append(
                services,
                write,
                state,
                parts.isEmpty() ? push.commands() : parts.getFirst().commands(),
                request.subject());
        parts.stream()
                .skip(1)
                .forEach(
                        part -> RefLog.append(services, write.startFollower(), state, part.commands(), part.subject()));
    }

    /** Returns {@code record} with a pushed branch as its default, if nobody has chosen one. */
    private Optional<RepositoryRecord> chooseDefaultBranch(RepositoryRecord record) {
        if (!record.getIsDefaultBranchImplicit()) {
            return Optional.empty();
        }
        RepositorySettings settings = state.getSettings();
        return push.commands().stream()
                .filter(command -> !command.isDelete()
                        && command.name().startsWith(R_HEADS)
                        && !settings.hasHiddenPrefix(command.name())
                        && (request.policy().canChangeDefaultBranch()
                                || command.name().equals(settings.getHeadTarget())))
                .min(CommandSet.orderByDefaultBranch(state))
                .map(command -> record.toBuilder()
                        .setDefaultBranch(Codecs.encodeRefName(command.name().substring(R_HEADS.length())))
                        .clearIsDefaultBranchImplicit()
                        .build());
    }

    private void checkPublishedRefs(@Nullable StagedRefs refs) {
        RefTargetCheck.checkTargets(
                state.getLoader(),
                refs == null ? push.updates() : refs.updates(),
                numbers -> push.newObjects()
                        .map(objects -> objects.findIds(numbers))
                        .orElseGet(Int2ObjectMaps::emptyMap));
        if (refs != null) {
            RoaringBitmap reachable = refs.readReachable();
            push.newObjects()
                    .map(NewObjects::content)
                    .ifPresent(content -> content.storedEntries().stream()
                            .forEach(entry -> reachable.remove(content.numbers().get(entry))));
            state.getLoader().checkLive(reachable);
        }
    }
}
