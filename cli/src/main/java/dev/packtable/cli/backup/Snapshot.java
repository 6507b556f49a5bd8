package dev.packtable.cli.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.cli.support.CommandException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * The root of one backup of a cluster.
 *
 * @param time when the backup started
 * @param clusterId as in {@link ClusterIdentity}, or {@link #NO_CLUSTER}
 * @param sshKeys a JSON array of the keys, as the REST API lists them
 * @param transferRecords a JSON object with the provenance of imports and the links between pools, by key
 * @param changeCursor every change of a pool that this snapshot lacks follows it; present from cluster version 4
 * @param poolReader opens a stream of the pools, which the caller closes
 * @param skippedPoolIds the pools that the operator left out
 * @param skippedRepositoryIds their members; release 0.2.0 wrote none
 */
record Snapshot(
        Instant time,
        String clusterId,
        DataFile sshKeys,
        Optional<DataFile> transferRecords,
        Optional<String> changeCursor,
        Supplier<Stream<Pool>> poolReader,
        List<String> skippedPoolIds,
        List<String> skippedRepositoryIds) {
    /** Stands for the cluster of a version 1 snapshot. */
    static final String NO_CLUSTER = "none";

    private static final String VERSION_1_HEADER = "packtable-snapshot 1\n";
    private static final String HEADER = "packtable-snapshot 2\n";
    private static final String POOL_PREFIX = "pool ";

    record Pool(String id, int repositoryCount, DataFile manifest) {}

    /** Reads all of {@code file} but its pools. */
    static Snapshot read(Path file) {
        List<String[]> lines;
        try (Stream<String> text = openLines(file)) {
            lines = text.filter(line -> !line.startsWith(POOL_PREFIX))
                    .map(line -> line.split(" ", -1))
                    .toList();
        }
        if (lines.isEmpty() || !List.of(HEADER, VERSION_1_HEADER).contains(String.join(" ", lines.getFirst()) + "\n")) {
            throw new CommandException("a snapshot is from a later release; expected '" + HEADER.strip() + "'");
        }
        return new Snapshot(
                Instant.parse(lines.get(1)[1]),
                streamValues(lines, "cluster").findFirst().orElse(NO_CLUSTER),
                DataFile.parse(lines.get(2)[1]),
                streamValues(lines, "transfer-records").findFirst().map(DataFile::parse),
                streamValues(lines, "change-cursor").findFirst(),
                () -> openLines(file)
                        .filter(line -> line.startsWith(POOL_PREFIX))
                        .map(line -> line.split(" ", -1))
                        .map(fields -> new Pool(fields[1], Integer.parseInt(fields[2]), DataFile.parse(fields[3]))),
                streamValues(lines, "skipped-pool").toList(),
                streamValues(lines, "skipped-repository").toList());
    }

    @SuppressWarnings("StreamResourceLeak") // the caller closes it
    private static Stream<String> openLines(Path file) {
        try {
            return Files.lines(file, ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Stream<String> streamValues(List<String[]> lines, String kind) {
        return lines.stream().filter(fields -> fields[0].equals(kind)).map(fields -> fields[1]);
    }

    /** Returns the files that belong to no pool. */
    List<DataFile> listClusterFiles() {
        return Stream.concat(Stream.of(sshKeys), transferRecords.stream()).toList();
    }

    void writeTo(Writer text) throws IOException {
        text.write(HEADER + "time " + time + "\nssh-keys " + sshKeys + "\n");
        writeLines(text, "cluster", Stream.of(clusterId));
        writeLines(text, "transfer-records", transferRecords.stream());
        writeLines(text, "change-cursor", changeCursor.stream());
        try (Stream<Pool> pools = poolReader.get()) {
            writeLines(
                    text, "pool", pools.map(pool -> pool.id() + " " + pool.repositoryCount() + " " + pool.manifest()));
        }
        writeLines(text, "skipped-pool", skippedPoolIds.stream());
        writeLines(text, "skipped-repository", skippedRepositoryIds.stream());
    }

    private static void writeLines(Writer text, String kind, Stream<?> values) throws IOException {
        for (Iterator<?> iterator = values.iterator(); iterator.hasNext(); ) {
            text.write(kind + " " + iterator.next() + "\n");
        }
    }

    /** Returns the SHA-256 of the snapshot's file. */
    String computeDigest() throws IOException {
        MessageDigest digest = DigestUtils.getSha256Digest();
        try (Writer writer =
                new OutputStreamWriter(new DigestOutputStream(OutputStream.nullOutputStream(), digest), ISO_8859_1)) {
            writeTo(writer);
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    List<Pool> listPools() {
        try (Stream<Pool> pools = poolReader.get()) {
            return pools.toList();
        }
    }

    /** Includes the skipped pools. */
    Set<String> listPoolIds() {
        return Stream.concat(listPools().stream().map(Pool::id), skippedPoolIds.stream())
                .collect(Collectors.toSet());
    }

    int getRepositoryCount() {
        try (Stream<Pool> pools = poolReader.get()) {
            return pools.mapToInt(Pool::repositoryCount).sum();
        }
    }
}
