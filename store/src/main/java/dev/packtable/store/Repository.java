package dev.packtable.store;

import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A repository at one instant. Immutable and thread-safe, and meant to serve one request.
 *
 * <p>An object that this repository's refs do not reach is treated exactly like one that does not exist.
 */
public interface Repository {
    /** Returns whether {@code text} has the form of {@link #getId}. */
    static boolean isValidId(String text) {
        return text.matches("[0-9a-f]{32}");
    }

    /** Returns 32 hexadecimal digits that survive a rename, a detach and a restore, and are never reused. */
    String getId();

    /** Identifies the sequences of the ref log. It is like {@link #getId}, except that a restore changes it. */
    String getRefLogId();

    RepositorySettings getSettings();

    /** Returns the format of the repository's pool, which never changes. */
    ObjectFormat getObjectFormat();

    /** Returns false if {@code grant} for this repository's name may have been issued while another repository had that name. */
    boolean acceptsNameGrant(GrantIssuance grant);

    /** Makes {@link #acceptsNameGrant} true for {@code grant}, whatever its age. */
    void admitNameGrant(GrantIssuance grant);

    /** Returns a key that is equal for two instances only if their settings and refs are. Reads nothing. */
    RepositoryVersion getVersion();

    PoolStatistics getPoolStatistics();

    /** Returns the total uncompressed size of the objects that the refs reach, or nothing if it cannot be read now. */
    OptionalLong findSizeBytes();

    Optional<Ref> findRef(String name);

    /** Returns, in name order, the refs whose name starts with {@code prefix} and sorts after {@code after}. */
    Iterable<Ref> listRefs(String prefix, String after);

    /** Passes the refs whose name starts with {@code prefix} to {@code visitor} in name order, without allocating per ref. */
    void scanRefs(String prefix, RawRef.Visitor visitor) throws IOException;

    /** Returns those of {@code ids} that this repository reaches, with one batched lookup. */
    Set<ObjectId> findReachable(Collection<ObjectId> ids);

    /**
     * Like {@link #findReachable}, for the haves of a fetch. A result that is not empty can lack some of them, if a replica is
     * behind. It also loads what the rest of the fetch needs.
     */
    Set<ObjectId> findCommon(Collection<ObjectId> haves);

    /** Returns {@code commonIds} without each that is, or is a parent of, an earlier one. A client infers those. */
    List<ObjectId> omitImpliedHaves(List<ObjectId> commonIds);

    /** Returns whether negotiation can stop, because each wanted commit has an ancestor that the client has. */
    boolean hasCommonBase(Collection<ObjectId> wants, Collection<ObjectId> haves);

    /**
     * Computes only the shallow boundary, which protocol v0 sends before it negotiates. Ignores the haves.
     *
     * @throws InvalidRequestException as {@link #planPack}
     */
    ShallowUpdate computeShallowUpdate(FetchRequest request);

    /**
     * Selects the objects of a response. Haves and shallow IDs that the repository does not reach are ignored.
     *
     * @throws InvalidRequestException if a want is unreachable, or the deepen arguments select no commit
     */
    PackResponse planPack(FetchRequest request);

    /**
     * Returns a static pack all of whose objects {@code request} wants, if that is a full clone.
     *
     * @throws InvalidRequestException as {@link #planPack}
     */
    Optional<StaticPack.Offer> offerStaticPack(FetchRequest request);

    /** Returns the static pack with {@code name}, if refs that are not hidden reach all of its objects. */
    Optional<StaticPack> findStaticPack(String name);

    /**
     * Stores a pack and updates refs. The push is durable on return.
     *
     * @param pack the pack, or null if none follows the commands; it is closed once its trailer has been read, and
     *     scanned in parallel only as far as {@link InputStream#available} reports bytes
     * @return one result per command, in order
     * @throws InvalidRequestException if the pack is malformed, dangerous, colliding or over a limit; nothing changed
     */
    List<RefResult> push(PushRequest request, @Nullable InputStream pack, ProgressListener progress) throws IOException;

    /** Updates refs like a push, also to objects that {@code source}, a member of the pool, reaches. Copies no bytes. */
    default List<RefResult> pushFrom(Repository source, PushRequest request) throws IOException {
        return pushFrom(source, request, null, ProgressListener.NONE);
    }

    /** Like {@link #pushFrom}, also to those of {@code restoredIds} that a ref of this repository has lost within its retention period. */
    List<RefResult> restoreRefs(Repository source, PushRequest request, Set<ObjectId> restoredIds) throws IOException;

    /** Like {@link #push}, but the new objects may also refer to those that {@code source} reaches. */
    List<RefResult> pushFrom(
            Repository source, PushRequest request, @Nullable InputStream pack, ProgressListener progress)
            throws IOException;

    /**
     * Returns those of {@code ids} that this repository reaches, with one batched lookup. Reading one of them prefetches
     * those next to it in {@code ids}, so pass the IDs in the order of their use.
     */
    Map<ObjectId, GitObject> findObjects(Collection<ObjectId> ids);

    /**
     * Returns this repository with the objects of a pending push added to {@link #findObjects}, or nothing unless that
     * push's {@link PendingPush.Quarantine} is open. Waits for the instance of the push to confirm that.
     */
    Optional<Repository> openQuarantine(String quarantineId);

    default Optional<GitObject> findObject(ObjectId id) {
        return Optional.ofNullable(findObjects(List.of(id)).get(id));
    }

    /**
     * Starts a query of the history that this repository or {@code source} reaches. Reads nothing.
     *
     * @param source this repository, or another member of its pool
     */
    History openHistory(Repository source);

    /** Reads nothing. */
    BulkReader openBulkReader();

    /**
     * Returns, in order, up to {@code limit} entries of the ref log that follow {@code afterSequence}. Only an empty result
     * means that there are no more.
     *
     * @param memoryReserver is told the size in bytes of each stored page before it is read, and throws to refuse it
     * @throws InvalidRequestException if this log cannot have issued {@code afterSequence} yet
     */
    List<RefLogEntry> readRefLog(long afterSequence, int limit, IntConsumer memoryReserver);

    /** Returns whether release 0.1.0, whose cursors name no ref log, can have issued {@code sequence} for this log. */
    boolean acceptsBareSequence(long sequence, IntConsumer memoryReserver);

    /** Deletes every entry of the ref log, which ends their retention. Later entries have higher sequences than the deleted ones. */
    void clearRefLog();

    /** Returns whether the refs reach more than {@code objectCount} objects. Reads nothing in a smaller pool. */
    boolean hasMoreObjectsThan(int objectCount);
}
