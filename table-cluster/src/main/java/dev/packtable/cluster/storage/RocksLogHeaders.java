package dev.packtable.cluster.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.rocksdb.RocksDBException;

/**
 * Keeps {@code RocksDB.open} from looping forever on a manifest or write-ahead log with a damaged record type.
 *
 * <p>RocksDB neither checks nor skips a record with the type of a recycled file in a file that is not recycled. This
 * store never recycles files, so such a type is damage. With an undefined type, the record fails its checksum instead.
 */
final class RocksLogHeaders {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int LENGTH_OFFSET = 4;
    private static final int TYPE_OFFSET = 6;
    private static final int HEADER_BYTES = 7;
    private static final Set<Integer> RECYCLED_TYPES = Set.of(5, 6, 7, 8, 11, 131);
    private static final int UNDEFINED_TYPE = 127;

    private RocksLogHeaders() {}

    /** Changes no file that is intact. */
    static void invalidateRecycledTypes(Path directory) throws RocksDBException {
        if (!Files.exists(directory)) {
            return;
        }
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "{MANIFEST-*,*.log}")) {
            for (Path file : files) {
                invalidateInFile(file);
            }
        } catch (IOException e) {
            throw new RocksDBException("cannot check the record headers: " + e);
        }
    }

    private static void invalidateInFile(Path file) throws IOException {
        try (var input = Files.newInputStream(file)) {
            long blockOffset = 0;
            for (byte[] block = input.readNBytes(BLOCK_BYTES);
                    block.length > 0;
                    block = input.readNBytes(BLOCK_BYTES)) {
                int typeOffset = findRecycledType(ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN));
                if (typeOffset >= 0) {
                    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
                        output.seek(blockOffset + typeOffset);
                        output.write(UNDEFINED_TYPE);
                    }
                }
                blockOffset += block.length;
            }
        }
    }

    /** Returns the offset of the first such type, or -1. RocksDB drops the rest of a block after a bad checksum. */
    private static int findRecycledType(ByteBuffer block) {
        for (int offset = 0;
                offset + HEADER_BYTES <= block.limit();
                offset += HEADER_BYTES + block.getChar(offset + LENGTH_OFFSET)) {
            if (RECYCLED_TYPES.contains(Byte.toUnsignedInt(block.get(offset + TYPE_OFFSET)))) {
                return offset + TYPE_OFFSET;
            }
        }
        return -1;
    }
}
