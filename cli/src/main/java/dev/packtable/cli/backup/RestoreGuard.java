package dev.packtable.cli.backup;

import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.RequestException;
import dev.packtable.cli.client.TransferRecord;
import dev.packtable.cli.transfer.Jobs;
import dev.packtable.cli.transfer.LiveRepositories;
import dev.packtable.frontend.request.Problem;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;

/**
 * Tells a cluster that is being restored from a live one, in which a missing repository or SSH key may have been deleted on
 * purpose.
 */
record RestoreGuard(ApiClient api) {
    /** More IDs do not fit into a transfer record. */
    private static final int MAX_REMAINDER_POOL_COUNT = 6_000;

    /**
     * {@code contentDigest} covers the IDs that the last restore left. Until that reaches its end, there is only {@code
     * startCursor}, the position of the event feed at its start. {@code remainder} is null if the cluster was left empty.
     */
    record Progress(
            @Nullable String contentDigest,
            @Nullable String startCursor,
            @Nullable Remainder remainder) {}

    /** What the restore of the cluster's first snapshot has skipped or failed. It has no pool until that restore ends. */
    record Remainder(String snapshotDigest, Set<String> poolIds) {}

    Optional<Remainder> findRemainder() throws IOException, InterruptedException {
        Optional<Remainder> remainder = readProgress().findValue().map(Progress::remainder);
        return remainder.isPresent() && listContentIds().isEmpty() ? Optional.empty() : remainder;
    }

    /** {@code grantsAccess} tells whether the snapshot has a public repository or an SSH key. */
    boolean isClusterLive(Snapshot snapshot, Jobs.Job<Boolean> grantsAccess) throws IOException, InterruptedException {
        Progress progress = readProgress().findValue().orElse(null);
        boolean isOrigin = ClusterIdentity.findId(api).equals(Optional.of(snapshot.clusterId()));
        Set<String> contentIds = listContentIds();
        if (progress == null || (isOrigin && contentIds.isEmpty())) {
            // Even if the snapshot's own cluster is empty, its last key may have been revoked on purpose.
            return !contentIds.isEmpty() || (isOrigin && grantsAccess.run());
        }
        return (isOrigin && grantsAccess.run())
                || (progress.startCursor() != null
                        ? mayHaveDeletionSince(progress.startCursor())
                        : !computeDigest(contentIds).equals(progress.contentDigest()));
    }

    void recordStart(String snapshotDigest) throws IOException, InterruptedException {
        readProgress()
                .writeValue(new Progress(
                        null,
                        api.readEvents("", _ -> {}),
                        findRemainder().orElse(new Remainder(snapshotDigest, Set.of()))));
    }

    void recordEnd(Remainder remainder) throws IOException, InterruptedException {
        Set<String> contentIds = listContentIds();
        // Without the IDs, another snapshot is refused.
        Remainder bounded = remainder.poolIds().size() <= MAX_REMAINDER_POOL_COUNT
                ? remainder
                : new Remainder(remainder.snapshotDigest(), Set.of());
        readProgress().writeValue(new Progress(computeDigest(contentIds), null, contentIds.isEmpty() ? null : bounded));
    }

    private boolean mayHaveDeletionSince(String cursor) throws IOException, InterruptedException {
        List<RepositoryName> deletedNames = new ArrayList<>();
        try {
            api.readEvents(cursor, event -> {
                if (event.required("type").asText().equals("delete")) {
                    deletedNames.add(
                            new RepositoryName(event.required("repository").asText()));
                }
            });
        } catch (RequestException e) {
            if (!e.isProblem(Problem.BAD_REQUEST)) {
                throw e;
            }
            // The cursor has expired.
            return true;
        }
        return !deletedNames.stream().allMatch(RepositoryName::isStaging);
    }

    private TransferRecord<Progress> readProgress() throws IOException, InterruptedException {
        return TransferRecord.read(api, "restore", Progress.class);
    }

    private static String computeDigest(Set<String> contentIds) {
        return DigestUtils.sha256Hex(String.join("\n", contentIds));
    }

    private Set<String> listContentIds() throws IOException, InterruptedException {
        Set<String> ids =
                new TreeSet<>(LiveRepositories.read(api, "").nameById().keySet());
        api.listSshKeys().forEach(key -> ids.add(key.required("id").asText()));
        return ids;
    }
}
