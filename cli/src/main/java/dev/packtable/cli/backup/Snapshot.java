package dev.packtable.cli.backup;

import dev.packtable.cli.support.CommandException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The root of one backup of a cluster.
 *
 * @param time when the backup started
 * @param clusterId as in {@link ClusterIdentity}, or {@link #NO_CLUSTER}
 * @param sshKeys a JSON array of the keys, as the REST API lists them
 * @param transferRecords a JSON object with the provenance of imports and the links between pools, by key
 * @param skippedPoolIds the pools that the operator left out
 * @param skippedRepositoryIds their members; release 0.2.0 wrote none
 */
record Snapshot(
        Instant time,
        String clusterId,
        DataFile sshKeys,
        Optional<DataFile> transferRecords,
        List<Pool> pools,
        List<String> skippedPoolIds,
        List<String> skippedRepositoryIds) {
    /** Stands for the cluster of a version 1 snapshot. */
    static final String NO_CLUSTER = "none";

    private static final String VERSION_1_HEADER = "packtable-snapshot 1\n";
    private static final String HEADER = "packtable-snapshot 2\n";

    record Pool(String id, int repositoryCount, DataFile manifest) {}

    static Snapshot parse(String text) {
        if (!text.startsWith(HEADER) && !text.startsWith(VERSION_1_HEADER)) {
            throw new CommandException("a snapshot is from a later release; expected '" + HEADER.strip() + "'");
        }
        List<String[]> lines =
                text.lines().skip(1).map(line -> line.split(" ", -1)).toList();
        List<Pool> pools = lines.stream()
                .filter(fields -> fields[0].equals("pool"))
                .map(fields -> new Pool(fields[1], Integer.parseInt(fields[2]), DataFile.parse(fields[3])))
                .toList();
        return new Snapshot(
                Instant.parse(lines.get(0)[1]),
                streamValues(lines, "cluster").findFirst().orElse(NO_CLUSTER),
                DataFile.parse(lines.get(1)[1]),
                streamValues(lines, "transfer-records").findFirst().map(DataFile::parse),
                pools,
                streamValues(lines, "skipped-pool").toList(),
                streamValues(lines, "skipped-repository").toList());
    }

    private static Stream<String> streamValues(List<String[]> lines, String kind) {
        return lines.stream().filter(fields -> fields[0].equals(kind)).map(fields -> fields[1]);
    }

    /** Returns the files that belong to no pool. */
    List<DataFile> listClusterFiles() {
        return Stream.concat(Stream.of(sshKeys), transferRecords.stream()).toList();
    }

    String format() {
        boolean hasCluster = !clusterId.equals(NO_CLUSTER);
        StringBuilder text = new StringBuilder(hasCluster ? HEADER : VERSION_1_HEADER);
        text.append("time " + time + "\nssh-keys " + sshKeys + "\n");
        if (hasCluster) {
            text.append("cluster " + clusterId + "\n");
        }
        transferRecords.ifPresent(file -> text.append("transfer-records " + file + "\n"));
        pools.forEach(
                pool -> text.append("pool " + pool.id() + " " + pool.repositoryCount() + " " + pool.manifest() + "\n"));
        skippedPoolIds.forEach(id -> text.append("skipped-pool " + id + "\n"));
        skippedRepositoryIds.forEach(id -> text.append("skipped-repository " + id + "\n"));
        return text.toString();
    }

    /** Includes the skipped pools. */
    Set<String> listPoolIds() {
        return Stream.concat(pools.stream().map(Pool::id), skippedPoolIds.stream())
                .collect(Collectors.toSet());
    }

    int getRepositoryCount() {
        return pools.stream().mapToInt(Pool::repositoryCount).sum();
    }
}
