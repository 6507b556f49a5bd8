package dev.packtable.cli.backup;

import dev.packtable.cli.support.CommandException;
import java.time.Instant;
import java.util.List;

/**
 * The root of one backup of a cluster.
 *
 * @param time when the backup started
 * @param sshKeys a JSON array of the keys, as the REST API lists them
 * @param skippedPoolIds the pools that the operator left out
 */
record Snapshot(Instant time, DataFile sshKeys, List<Pool> pools, List<String> skippedPoolIds) {
    private static final String HEADER = "packtable-snapshot 1\n";

    record Pool(String id, int repositoryCount, DataFile manifest) {}

    static Snapshot parse(String text) {
        if (!text.startsWith(HEADER)) {
            throw new CommandException("a snapshot is from a later release; expected '" + HEADER.strip() + "'");
        }
        List<String[]> lines =
                text.lines().skip(1).map(line -> line.split(" ", -1)).toList();
        List<Pool> pools = lines.stream()
                .filter(fields -> fields[0].equals("pool"))
                .map(fields -> new Pool(fields[1], Integer.parseInt(fields[2]), DataFile.parse(fields[3])))
                .toList();
        List<String> skippedPoolIds = lines.stream()
                .filter(fields -> fields[0].equals("skipped-pool"))
                .map(fields -> fields[1])
                .toList();
        return new Snapshot(Instant.parse(lines.get(0)[1]), DataFile.parse(lines.get(1)[1]), pools, skippedPoolIds);
    }

    String format() {
        StringBuilder text = new StringBuilder(HEADER + "time " + time + "\nssh-keys " + sshKeys + "\n");
        pools.forEach(
                pool -> text.append("pool " + pool.id() + " " + pool.repositoryCount() + " " + pool.manifest() + "\n"));
        skippedPoolIds.forEach(id -> text.append("skipped-pool " + id + "\n"));
        return text.toString();
    }

    int getRepositoryCount() {
        return pools.stream().mapToInt(Pool::repositoryCount).sum();
    }
}
