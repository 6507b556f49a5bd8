package dev.packtable.store.repository;

import dev.packtable.store.Deepen;
import dev.packtable.store.FetchRequest;
import dev.packtable.store.ObjectFilter;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.PushPolicy;
import dev.packtable.store.PushRequest;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RefResult;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.ingest.PushOutcome;
import dev.packtable.store.ingest.PushProcessor;
import dev.packtable.store.pack.FetchPlanner;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.RepositoryId;
import dev.packtable.store.pool.StoreContext;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.support.Backoff;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.UnknownOutcomeException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Moves a repository into a pool of its own. It copies the repository, and then one write replaces the old record with a
 * pointer to the copy, on the condition that no ref has changed. Pushes during the copy are copied in further rounds.
 */
record Detacher(StoreContext context, NameRegistry names) {
    /** Returns the new pool. */
    PoolId detach(NameRegistry.ResolvedName resolved, ProgressListener progress) {
        RepositoryId copyId = RepositoryId.createRandom(PoolId.createRandom());
        RepositoryState source = resolved.state();
        List<Mutation> cells = new ArrayList<>(Pool.listInitialCells());
        RepositoryRecord unrestricted = RepositoryRecord.newBuilder()
                .setName(source.getRecord().getName())
                .setAllowForcePush(true)
                .build();
        cells.add(new Mutation.Put(PoolCell.REPOSITORY.getKey(copyId.member()), unrestricted.toByteString()));
        context.writeMetadata(copyId.pool(), List.of(), cells);
        try {
            for (Backoff backoff = new Backoff("detaching"); !tryMove(source, copyId, progress); backoff.awaitRetry()) {
                source = source.refresh();
            }
        } catch (UnknownOutcomeException e) {
            // The pointer may have been written, so the copy must stay.
            throw e;
        } catch (RuntimeException e) {
            context.writeMetadata(copyId.pool(), List.of(), List.of(Mutation.deleteRange(KeyRange.ALL)));
            throw e;
        }
        removePointer(source, copyId);
        return copyId.pool();
    }

    private boolean tryMove(RepositoryState source, RepositoryId copyId, ProgressListener progress) {
        copyRefs(source, readCopy(copyId), progress);
        RepositoryState copy = readCopy(copyId);
        RepositoryRecord record = source.getRecord().toBuilder()
                .setSharedRefs(copy.getRecord().getSharedRefs())
                .setPrivateRefs(copy.getRecord().getPrivateRefs())
                .setSequenceOffset(source.getRecord().getSequenceOffset()
                        + source.getPool().getManifest().getVersion())
                .build();
        boolean isCopied = copy.startWrite()
                .add(copy.replaceRecord(record))
                .add(Mutation.deleteRange(PoolCell.REF_LOG.getRange()))
                .add(Mutation.deleteRange(PoolCell.LARGE_REF_LOG.getRange()))
                .put(
                        PoolCell.REF_LOG_ARCHIVE.getKey(copyId.member()),
                        RefLog.read(source).copyTo(copy.getPool()).toByteString())
                .tryCommit();
        RepositoryRecord pointer = RepositoryRecord.newBuilder()
                .setName(record.getName())
                .setMovedTo(copyId.toBytes())
                .build();
        if (isCopied
                && source.startRemoval()
                        .requireNoneNewer(PoolCell.REF.getRange(source.getId().member()))
                        .add(source.replaceRecord(pointer))
                        .tryCommit()) {
            return true;
        }
        context.writeMetadata(copyId.pool(), List.of(), List.of(copy.replaceRecord(copy.getRecord())));
        return false;
    }

    private void copyRefs(RepositoryState source, RepositoryState copy, ProgressListener progress) {
        List<RefCommand> commands = Stream.concat(
                        source.getRefs().listAll(), copy.getRefs().listAll())
                .map(RefEntry::name)
                .distinct()
                .map(name -> new RefCommand(
                        name, copy.getRefs().getIdOrZero(name), source.getRefs().getIdOrZero(name)))
                .filter(command -> !command.oldId().equals(command.newId()))
                .toList();
        FetchRequest fetch = new FetchRequest(
                commands.stream()
                        .filter(command -> !command.isDelete())
                        .map(RefCommand::newId)
                        .toList(),
                copy.getRefs().listAll().map(RefEntry::getId).toList(),
                List.of(),
                new Deepen.None(),
                ObjectFilter.NONE,
                true,
                true,
                false);
        try (FileChannel pack = context.scratch().createFile()) {
            OutputStream output = new BufferedOutputStream(Channels.newOutputStream(pack));
            new FetchPlanner(source, fetch).planPack().writeTo(output);
            output.flush();
            PushOutcome outcome = new PushProcessor(
                            copy, new PushRequest(commands, true, PushPolicy.ALLOW_ALL, ""), progress)
                    .pushPack(Channels.newInputStream(pack.position(0)));
            if (outcome.results().stream().anyMatch(RefResult.Rejected.class::isInstance)) {
                throw new IllegalStateException("the new pool rejected refs: " + Set.copyOf(outcome.results()));
            }
        } catch (IOException e) {
            throw ScratchSpace.wrapFailure(e);
        }
    }

    /** Points the name straight to the copy. Until that is done, readers follow the pointer. */
    private void removePointer(RepositoryState source, RepositoryId copyId) {
        NameRegistry.ResolvedName resolved =
                names.resolveName(source.getSettings().name());
        if (resolved.state().getId().equals(copyId)
                && names.tryReplace(
                                resolved.reservation().name(),
                                resolved.reservation().version(),
                                copyId)
                        .isPresent()) {
            context.writeMetadata(
                    source.getId().pool(),
                    List.of(),
                    List.of(Mutation.deleteKey(
                            PoolCell.REPOSITORY.getKey(source.getId().member()))));
        }
    }

    private RepositoryState readCopy(RepositoryId copyId) {
        return RepositoryState.read(context, copyId).orElseThrow();
    }
}
