package dev.packtable.chaos.fault;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.chaos.workload.GeneratedCommit;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Damages the data directory of a stopped node, with no knowledge of its file formats. */
final class DiskDamage {
    private static final int MAX_TRUNCATED_BYTES = 8192;

    private DiskDamage() {}

    /** Flips a bit in about half of the large blobs, and one at a random offset in {@code fileFraction} of the files. */
    static void flipBits(Path directory, double fileFraction, RandomGenerator random) throws IOException {
        for (Path file : listFiles(directory)) {
            ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
            flipMarkedBits(content, random::nextBoolean);
            if (random.nextDouble() < fileFraction) {
                flipBit(content, random.nextInt(content.limit()));
            }
            Files.write(file, content.array());
        }
    }

    /** Flips a bit of each {@link GeneratedCommit#CHUNK_MARKER} in {@code data} that {@code selector} accepts. */
    static void flipMarkedBits(ByteBuffer data, BooleanSupplier selector) {
        String text = ISO_8859_1.decode(data.duplicate()).toString();
        String marker = GeneratedCommit.CHUNK_MARKER;
        for (int offset = text.indexOf(marker); offset >= 0; offset = text.indexOf(marker, offset + 1)) {
            if (selector.getAsBoolean()) {
                flipBit(data, offset);
            }
        }
    }

    /** Removes the last bytes of the two files that were written last, whether or not they were synced. */
    static void truncateNewestFiles(Path directory, RandomGenerator random) throws IOException {
        List<Path> files = listFiles(directory).stream()
                .sorted(Comparator.comparingLong(file -> -file.toFile().lastModified()))
                .limit(2)
                .toList();
        for (Path file : files) {
            removeLastBytes(file, random.nextInt(1, MAX_TRUNCATED_BYTES));
        }
    }

    /**
     * Removes a log-uniform number of bytes, up to all, from one file in each subdirectory. Names that differ only in
     * digits are one kind of file, and each kind is equally likely.
     */
    static void truncateRandomFiles(Path directory, RandomGenerator random) throws IOException {
        Map<Path, Map<String, List<Path>>> filesByDirectoryAndKind = listFiles(directory).stream()
                .collect(Collectors.groupingBy(
                        Path::getParent,
                        TreeMap::new,
                        Collectors.groupingBy(
                                file -> file.getFileName().toString().replaceAll("\\d", ""))));
        for (Map<String, List<Path>> filesByKind : filesByDirectoryAndKind.values()) {
            List<Path> files = List.copyOf(filesByKind.values()).get(random.nextInt(filesByKind.size()));
            Path file = files.get(random.nextInt(files.size()));
            removeLastBytes(file, (long) Math.pow(2.0 * Files.size(file), random.nextDouble()));
        }
    }

    private static void removeLastBytes(Path file, long byteCount) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(Math.max(0, channel.size() - byteCount));
        }
    }

    private static void flipBit(ByteBuffer data, int offset) {
        data.put(offset, (byte) (data.get(offset) ^ (1 << (offset % Byte.SIZE))));
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.find(
                directory, Integer.MAX_VALUE, (_, attributes) -> attributes.isRegularFile() && attributes.size() > 0)) {
            return files.sorted().toList();
        }
    }
}
