package dev.packtable.cluster.storage;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Append-only files of large values, which RocksDB's compactions would copy repeatedly. Thread-safe. A file is
 * {@code PTV}, the format version, and values with no framing: their locations and checksums are kept by the caller.
 */
public final class ValueFiles implements AutoCloseable {
    private static final ByteString HEADER = ByteString.copyFrom(new byte[] {'P', 'T', 'V', 1});
    private static final String SUFFIX = ".values";
    private static final int MAX_FILE_BYTES = 128 << 20;

    /** No file has this ID. */
    private static final int NULL_DEVICE_ID = 0;

    /** Where a value is stored. */
    public record Location(int fileId, int offset, int size) {
        public static final int BYTES = 3 * Integer.BYTES;

        public static Location readFrom(ByteBuffer buffer) {
            return new Location(buffer.getInt(), buffer.getInt(), buffer.getInt());
        }

        public void writeTo(ByteBuffer buffer) {
            buffer.putInt(fileId).putInt(offset).putInt(size);
        }
    }

    /** A file is {@code immutable} when it takes no more values, and the location of each has been released. */
    public record FileStatus(int fileId, long sizeBytes, boolean immutable) {}

    private interface PartReader {
        /** Returns the number of bytes read, which is not positive at the end of the file. */
        long readPart(FileChannel channel, long offset, long maxBytes) throws IOException;
    }

    private final Path directory;
    private final Consumer<StorageException> failureListener;
    private final Map<Integer, FileChannel> channels = new ConcurrentHashMap<>();
    private final Set<Integer> unsyncedFileIds = ConcurrentHashMap.newKeySet();
    private final NavigableMap<Integer, Integer> fileSizes = new TreeMap<>();
    private final Map<Integer, Integer> unreleasedCounts = new HashMap<>();
    private int activeFileId;

    /** {@code directory} is created when the first value is appended. */
    public ValueFiles(Path directory, Consumer<StorageException> failureListener) throws IOException {
        this.directory = directory;
        this.failureListener = failureListener;
        if (Files.exists(directory)) {
            try (var files = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
                for (Path file : files) {
                    fileSizes.put(Integer.parseInt(file.getFileName().toString().replace(SUFFIX, "")), (int)
                            Files.size(file));
                }
            }
        }
        activeFileId = fileSizes.isEmpty() ? 1 : fileSizes.lastKey() + 1;
    }

    private Path getPath(int fileId) {
        return directory.resolve(String.format(Locale.ROOT, "%08d%s", fileId, SUFFIX));
    }

    /** The value is durable after the next {@link #sync}. The caller must {@link #release} the location. */
    public synchronized Location append(ByteString value) {
        try {
            if (fileSizes.getOrDefault(activeFileId, 0) >= MAX_FILE_BYTES) {
                activeFileId++;
            }
            if (!fileSizes.containsKey(activeFileId)) {
                Directories.create(directory);
                Files.write(getPath(activeFileId), HEADER.toByteArray());
                Directories.sync(directory);
                fileSizes.put(activeFileId, HEADER.size());
            }
            Location location = new Location(activeFileId, fileSizes.getOrDefault(activeFileId, 0), value.size());
            for (ByteBuffer buffer = value.asReadOnlyByteBuffer().slice(); buffer.hasRemaining(); ) {
                openChannel(activeFileId).write(buffer, (long) location.offset() + buffer.position());
            }
            fileSizes.put(activeFileId, location.offset() + location.size());
            unsyncedFileIds.add(activeFileId);
            unreleasedCounts.merge(activeFileId, 1, Integer::sum);
            return location;
        } catch (IOException e) {
            // Nothing refers to the partial value, and the next append overwrites it, so the node can go on.
            throw new StorageException(
                    StorageException.Kind.IO_ERROR, "cannot append to " + directory + ": " + e.getMessage(), e);
        }
    }

    /** Records that {@code location} is now durably referenced, or never will be. */
    public synchronized void release(Location location) {
        unreleasedCounts.merge(location.fileId(), -1, Integer::sum);
        unreleasedCounts.remove(location.fileId(), 0);
    }

    /** Must be called by one thread at a time. */
    public void sync() {
        try {
            for (Integer fileId : List.copyOf(unsyncedFileIds)) {
                unsyncedFileIds.remove(fileId);
                openChannel(fileId).force(false);
            }
        } catch (IOException e) {
            StorageException failure = new StorageException(
                    StorageException.Kind.IO_ERROR, "cannot sync " + directory + ": " + e.getMessage(), e);
            failureListener.accept(failure);
            throw failure;
        }
    }

    /** Fills {@code target}, which has room for exactly the value. Returns false if the value cannot be read. */
    public boolean read(Location location, ByteBuffer target) {
        return readValue(location, (channel, offset, _) -> channel.read(target, offset));
    }

    /** Like {@link #read}, but only into the page cache. Linux copies nothing in a transfer to the null device. */
    public boolean prefetch(Location location) {
        return readValue(
                location,
                (channel, offset, byteCount) -> channel.transferTo(offset, byteCount, openChannel(NULL_DEVICE_ID)));
    }

    private boolean readValue(Location location, PartReader reader) {
        FileChannel channel;
        try {
            channel = openChannel(location.fileId());
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException e) {
            throw new StorageException(StorageException.Kind.IO_ERROR, "cannot open " + getPath(location.fileId()), e);
        }
        long endOffset = (long) location.offset() + location.size();
        try {
            for (long offset = location.offset(); offset < endOffset; ) {
                long byteCount = reader.readPart(channel, offset, endOffset - offset);
                if (byteCount <= 0) {
                    return false;
                }
                offset += byteCount;
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private FileChannel openChannel(int fileId) throws IOException {
        FileChannel channel = channels.get(fileId);
        if (channel != null) {
            return channel;
        }
        synchronized (this) {
            if (!channels.containsKey(fileId)) {
                Path path = fileId == NULL_DEVICE_ID ? Path.of("/dev/null") : getPath(fileId);
                channels.put(fileId, FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE));
            }
            return requireNonNull(channels.get(fileId));
        }
    }

    /** Returns whether the file of {@code location} exists and is long enough. */
    public synchronized boolean contains(Location location) {
        return (long) location.offset() + location.size() <= fileSizes.getOrDefault(location.fileId(), 0);
    }

    public synchronized List<FileStatus> listFiles() {
        return fileSizes.entrySet().stream()
                .map(file -> new FileStatus(
                        file.getKey(),
                        file.getValue(),
                        file.getKey() < activeFileId && !unreleasedCounts.containsKey(file.getKey())))
                .toList();
    }

    /** Stops appending to the file, so that it becomes immutable. */
    public synchronized void seal(int fileId) {
        activeFileId = Math.max(activeFileId, fileId + 1);
    }

    public synchronized void delete(int fileId) {
        unsyncedFileIds.remove(fileId);
        try (var _ = channels.remove(fileId)) {
            Files.deleteIfExists(getPath(fileId));
            fileSizes.remove(fileId);
        } catch (IOException e) {
            throw new StorageException(StorageException.Kind.IO_ERROR, "cannot delete " + getPath(fileId), e);
        }
    }

    @Override
    public void close() throws IOException {
        for (FileChannel channel : channels.values()) {
            channel.close();
        }
    }
}
