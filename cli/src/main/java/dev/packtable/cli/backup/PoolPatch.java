package dev.packtable.cli.backup;

import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.PoolClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Derives the manifest of a large pool from its previous one, and reads only the changed members from the cluster. The others are
 * streamed from file to file, so its heap does not grow with them. Used once.
 */
final class PoolPatch {
    private static final int MIN_MEMBER_COUNT = 64;

    /** A listing costs less per member than a request for each. */
    private static final int MIN_MEMBERS_PER_CHANGE = 4;

    /** {@code copiedMembers} has the members that were read from the cluster. */
    record Result(Snapshot.Pool pool, List<PoolManifest.Member> copiedMembers) {}

    private final PoolBackup backup;
    private final Snapshot.Pool base;
    private final Set<String> changedKeys;
    private final Set<String> changedIds;
    private int unchangedCount;

    /** {@code repositoryIdByKey} must have every member that has changed since {@code base} was copied. */
    PoolPatch(PoolBackup backup, Snapshot.Pool base, Map<String, String> repositoryIdByKey) {
        this.backup = backup;
        this.base = base;
        changedKeys = repositoryIdByKey.keySet();
        changedIds = Set.copyOf(repositoryIdByKey.values());
    }

    static boolean isWorthwhile(Snapshot.Pool base, int changedCount) {
        return base.repositoryCount() >= Math.max(MIN_MEMBER_COUNT, (long) MIN_MEMBERS_PER_CHANGE * changedCount);
    }

    /**
     * Returns nothing if the pool needs a new chain of packs, or if a changed member has the ID or name of another one.
     *
     * @throws DamagedBackupException if a file of the previous copy is damaged
     */
    Optional<Result> tryCopyChanges() throws IOException, InterruptedException {
        // The oldest member is usually upstream, whose history the changed ones share.
        List<PoolManifest.Member> knownMembers = new ArrayList<>();
        FileVerifier verifier = new FileVerifier(backup.files());
        PoolManifest previous = PoolManifest.scan(backup.files(), base.manifest(), member -> {
                    verifier.verifyAll(member.refs().layerFiles());
                    boolean isChanged = changedIds.contains(member.getId());
                    unchangedCount += isChanged ? 0 : 1;
                    if (isChanged || knownMembers.isEmpty()) {
                        knownMembers.add(member);
                    }
                })
                .withMembers(knownMembers);
        if (backup.shouldReplacePacks(previous.packs(), knownMembers.getFirst())) {
            return Optional.empty();
        }
        PoolManifest changed = backup.copySomeMembers(previous, this::readChangedMembers);
        Set<String> idsAndNames = new HashSet<>();
        if (!changed.listIdsAndNames().stream().allMatch(idsAndNames::add)) {
            return Optional.empty();
        }
        Snapshot.Pool pool =
                new Snapshot.Pool(base.id(), unchangedCount + changed.members().size(), writeManifest(changed));
        return Optional.of(new Result(pool, changed.members()));
    }

    private List<PoolClient.Member> readChangedMembers() throws IOException, InterruptedException {
        Map<String, PoolClient.Member> memberByKey = new ConcurrentSkipListMap<>();
        backup.jobs()
                .forEach(
                        changedKeys,
                        key -> backup.jobs()
                                .runJob(() -> backup.pool().findMember(key))
                                .map(PoolClient.MemberWithRefs::member)
                                .filter(member ->
                                        !ApiClient.getName(member.repository()).isStaging())
                                .ifPresent(member -> memberByKey.put(key, member)));
        return List.copyOf(memberByKey.values());
    }

    /** A changed member keeps its position, and new ones follow all others. */
    private DataFile writeManifest(PoolManifest changed) throws IOException, InterruptedException {
        Map<String, PoolManifest.Member> pendingById = new LinkedHashMap<>();
        changed.members().forEach(member -> pendingById.put(member.getId(), member));
        return backup.files().writeText(text -> {
            changed.withMembers(List.of()).writeTo(text);
            PoolManifest.scan(backup.files(), base.manifest(), member -> {
                PoolManifest.Member current =
                        changedIds.contains(member.getId()) ? pendingById.remove(member.getId()) : member;
                if (current != null) {
                    text.write(current.format());
                }
            });
            for (PoolManifest.Member member : pendingById.values()) {
                text.write(member.format());
            }
        });
    }
}
