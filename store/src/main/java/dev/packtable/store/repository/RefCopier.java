package dev.packtable.store.repository;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import com.google.protobuf.ByteString;
import dev.packtable.store.Deepen;
import dev.packtable.store.FetchRequest;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectFilter;
import dev.packtable.store.ObjectId;
import dev.packtable.store.PackResponse;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.PushPolicy;
import dev.packtable.store.PushRequest;
import dev.packtable.store.PushTooLargeException;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RefResult;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.ingest.PushOutcome;
import dev.packtable.store.ingest.PushProcessor;
import dev.packtable.store.pack.FetchPlanner;
import dev.packtable.store.pack.PoolPackPlanner;
import dev.packtable.store.pack.TrailerCache;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.proto.RefRecord;
import dev.packtable.store.recovery.RepairClosure;
import dev.packtable.store.refs.RefChanges;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RefSet;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.table.DataLossException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Gives the copy of a detach the refs of successive states of its source, in pushes that fit this process's memory. A history that is
 * too large for one push is copied from its oldest commits on, under temporary refs. After the first state, it costs what has
 * changed. Not thread-safe.
 */
final class RefCopier {

    private final StoreServices services;
    private final Supplier<RepositoryState> copyReader;
    private final PushProcessor pushes;
    private final TrailerCache trailers;
    private final int maxRefCount;
    private final ProgressListener progress;
    private final String temporaryPrefix;

    /** What the temporary refs reach, by the numbers of the source's pool. */
    private final RoaringBitmap stagedObjects = new RoaringBitmap();

    private RepositoryState source;
    private Graph graph;
    private RepositoryState copy;

    /** The state whose refs the copy has, apart from temporary ones. Null if it may have no such state. */
    private @Nullable RepositoryState copiedState;

    /** Whether the copy reaches all that the source does, so that further pushes are of unreachable objects. */
    private boolean hasAllRefs;

    RefCopier(
            StoreServices services,
            RepositoryState source,
            Supplier<RepositoryState> copyReader,
            PushProcessor pushes,
            TrailerCache trailers,
            int maxRefCount,
            ProgressListener progress) {
        this.services = services;
        this.source = source;
        this.copyReader = copyReader;
        this.pushes = pushes;
        this.trailers = trailers;
        this.maxRefCount = maxRefCount;
        this.progress = progress;
        graph = new Graph(source.getLoader());
        copy = copyReader.get();
        temporaryPrefix = "refs/detach-" + copy.getId().pool() + "/";
    }

    RepositoryState getCopy() {
        return copy;
    }

    /** Deletions go first, since a new name may conflict with a deleted one. */
    void copyRefs(RepositoryState newSource) {
        source = newSource;
        graph = new Graph(source.getLoader());
        copy = copyReader.get();
        hasAllRefs = false;
        RefSet initialRefs = copy.getRefs();
        RepositoryState previous = copiedState;
        Stream<String> oldNames = previous == null
                ? initialRefs.listAll().map(RefEntry::name).filter(name -> !name.startsWith(temporaryPrefix))
                : RefChanges.streamCandidateNames(previous, source)
                        .filter(name -> initialRefs.find(name).isPresent());
        Stream<RefEntry> newRefs = previous == null
                ? source.getRefs().listAll()
                : RefChanges.streamCandidateNames(previous, source)
                        .flatMap(name -> source.getRefs().find(name).stream());
        pushInBatches(Stream.concat(
                listDeletions(oldNames),
                newRefs.filter(ref -> !ref.getId().equals(initialRefs.getIdOrZero(ref.name())))));
        copiedState = source;
        deleteTemporaryRefs();
    }

    /** Makes the next {@link #copyRefs} compare all refs. */
    void discardCopiedState() {
        copiedState = null;
    }

    /** Follows {@link #copyRefs}, and stores the history of {@code tips}, which no ref of the source reaches. */
    void copyUnreachable(Map<ObjectId, NumberedObject> tips) {
        hasAllRefs = true;
        pushInBatches(
                tips.entrySet().stream().map(tip -> createTemporaryRef(Codecs.encodeId(tip.getKey()), tip.getValue())));
        deleteTemporaryRefs();
    }

    void deleteTemporaryRefs() {
        pushInBatches(listDeletions(copy.getRefs().list(temporaryPrefix, "").map(RefEntry::name)));
        stagedObjects.clear();
    }

    private RefEntry createTemporaryRef(ByteString id, NumberedObject target) {
        return new RefEntry(
                temporaryPrefix + target.number(),
                RefRecord.newBuilder()
                        .setId(id)
                        .setNumber(target.number())
                        .setType(target.type())
                        .build());
    }

    private Stream<RefEntry> listDeletions(Stream<String> copiedNames) {
        return copiedNames.filter(name -> source.getRefs().find(name).isEmpty()).map(RefEntry::ofDeletion);
    }

    private void pushInBatches(Stream<RefEntry> updates) {
        updates.gather(Gatherers.windowFixed(maxRefCount)).forEach(this::pushInParts);
    }

    private void pushInParts(List<RefEntry> updates) {
        while (true) {
            try {
                pushUpdates(updates);
                return;
            } catch (PushTooLargeException e) {
                List<RefEntry> temporaryRefs = selectOlderHalf(updates);
                if (!temporaryRefs.isEmpty()) {
                    pushInParts(temporaryRefs);
                    graph.addReachable(stagedObjects, listTargets(temporaryRefs));
                } else if (updates.size() > 1) {
                    pushInParts(updates.subList(0, updates.size() / 2));
                    pushInParts(updates.subList(updates.size() / 2, updates.size()));
                    return;
                } else {
                    throw e;
                }
            }
        }
    }

    /** Returns temporary refs for about half of the commits that {@code updates} need, other than their targets. */
    private List<RefEntry> selectOlderHalf(List<RefEntry> updates) {
        List<NumberedObject> targets = listTargets(updates);
        RoaringBitmap commits = source.getLoader()
                .filterByType(
                        RoaringBitmap.andNot(graph.computeReachable(targets), listCopiedObjects()),
                        type -> type == OBJ_COMMIT);
        targets.forEach(target -> commits.remove(target.number()));
        List<RefEntry> refs = new ArrayList<>();
        RoaringBitmap reached = new RoaringBitmap();
        IntIterator numbers =
                commits.limit(Math.ceilDiv(commits.getCardinality(), 2)).getReverseIntIterator();
        while (numbers.hasNext() && refs.size() < maxRefCount) {
            int number = numbers.next();
            if (!reached.contains(number)) {
                GraphNode commit = graph.getNode(number);
                graph.addReachable(reached, commit);
                refs.add(createTemporaryRef(commit.getId(), new NumberedObject(number, OBJ_COMMIT)));
            }
        }
        return refs;
    }

    private static List<NumberedObject> listTargets(List<RefEntry> updates) {
        return updates.stream()
                .filter(update -> !update.isDeletion())
                .map(RefEntry::getTarget)
                .toList();
    }

    private void pushUpdates(List<RefEntry> updates) {
        RefSet refs = copy.getRefs();
        List<RefCommand> commands = updates.stream()
                .map(update -> new RefCommand(
                        update.name(),
                        refs.getIdOrZero(update.name()),
                        update.isDeletion() ? ObjectId.zeroId() : update.getId()))
                .toList();
        PushRequest request = new PushRequest(
                commands, true, /* isAdmin= */ true, PushPolicy.ALLOW_ALL, "", Set.of(), /* isImport= */ true);
        try (FileChannel pack = services.scratch().createFile()) {
            OutputStream output = new BufferedOutputStream(Channels.newOutputStream(pack));
            planPack(updates).writeTo(output);
            if (updates.stream().anyMatch(update -> !update.name().startsWith(temporaryPrefix))) {
                copiedState = null;
            }
            output.flush();
            PushOutcome outcome = pushes.push(copy, copy, request, Channels.newInputStream(pack.position(0)), progress);
            // This read fails first if a tablet recovery has caused a rejection.
            copy = copyReader.get();
            if (outcome.results().stream().anyMatch(RefResult.Rejected.class::isInstance)) {
                throw new InvalidRequestException("the new pool rejected refs: " + Set.copyOf(outcome.results()));
            }
        } catch (IOException e) {
            throw ScratchSpace.wrapFailure(e);
        }
    }

    private RoaringBitmap listCopiedObjects() {
        return hasAllRefs ? RoaringBitmap.or(source.getReachable(), stagedObjects) : stagedObjects;
    }

    private PackResponse planPack(List<RefEntry> updates) {
        if (hasAllRefs) {
            return planDifference(updates, listCopiedObjects());
        }
        RepositoryState previous = copiedState;
        if (previous != null) {
            try {
                // GC may have removed what only the previous state reaches.
                return planDifference(
                        updates,
                        RoaringBitmap.and(
                                RoaringBitmap.or(previous.getReachable(), stagedObjects), source.getReachable()));
            } catch (DanglingReferenceException | DataLossException _) {
                // The updates may not need the damaged history.
            }
        }
        return planFetch(updates);
    }

    private PackResponse planDifference(List<RefEntry> updates, RoaringBitmap copied) {
        RoaringBitmap objects = copied.clone();
        graph.addReachable(objects, listTargets(updates));
        objects.andNot(copied);
        return new PoolPackPlanner(services, source.getLoader(), trailers).planObjects(objects, copied);
    }

    /** If the source has wrong object numbers, this finds its objects by ID, and ignores the haves. */
    private PackResponse planFetch(List<RefEntry> updates) {
        RefSet refs = copy.getRefs();
        FetchRequest fetch = new FetchRequest(
                updates.stream()
                        .filter(update -> !update.isDeletion())
                        .map(RefEntry::getId)
                        .toList(),
                Stream.concat(refs.list(temporaryPrefix, ""), refs.listAll())
                        .map(RefEntry::getId)
                        .distinct()
                        .limit(2L * maxRefCount)
                        .toList(),
                List.of(),
                new Deepen.None(),
                ObjectFilter.NONE,
                true,
                true,
                false);
        try {
            return new FetchPlanner(services, source, fetch).planPack(trailers);
        } catch (DanglingReferenceException e) {
            RoaringBitmap objects =
                    RepairClosure.findObjects(source.getLoader(), fetch.wants()).orElseThrow(() -> e);
            return new PoolPackPlanner(services, source.getLoader(), trailers)
                    .planObjects(objects, new RoaringBitmap());
        }
    }
}
