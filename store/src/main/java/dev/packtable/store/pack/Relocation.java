package dev.packtable.store.pack;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.segment.DataChunkAddress;
import dev.packtable.table.CellKey;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Locates the objects of a running response again, once maintenance has deleted the chunks that it was planned with. A
 * response therefore pins no data, however long it takes.
 */
final class Relocation {
    private Relocation() {}

    /** Plans the objects that {@code output} lacks, or throws {@code failure} if maintenance cannot have caused it. */
    static PackPlan planRemainder(PackPlan plan, PackOutput output, UnavailableException failure) {
        if (!output.isAtEntryBoundary()) {
            throw failure;
        }
        return locateAgain(plan.getPool(), failure, current -> plan.planSubset(current, output.listUnwritten()));
    }

    /** Copies the payload of object {@code number}, which spans the continuation chunks of {@code address}. */
    static void copyContinuations(Pool pool, int number, DataChunkAddress address, PackOutput output)
            throws IOException {
        output.setAtEntryBoundary(false);
        Continuations source = new Continuations(pool, address.continuations());
        for (int index = 0; index < source.chunks().size(); ) {
            byte[] bytes;
            try {
                bytes = pool.getChunks().read(source.chunks().get(index));
            } catch (UnavailableException e) {
                source = source.findIdenticalCopy(number, e);
                continue;
            }
            output.write(ByteBuffer.wrap(bytes));
            index++;
        }
        output.setAtEntryBoundary(true);
    }

    private static <T> T locateAgain(Pool pool, UnavailableException failure, Function<Pool, T> locator) {
        Pool current = pool.refresh();
        if (Set.copyOf(current.getManifest().getSegments())
                .containsAll(pool.getManifest().getSegments())) {
            throw failure;
        }
        current.getRuntime().getMetrics().counter("packtable.fetch.relocations").increment();
        try {
            return locator.apply(current);
        } catch (DanglingReferenceException e) {
            throw new UnavailableException("the request outlasted the grace period of history that was deleted", e);
        }
    }

    private record Continuations(Pool pool, List<ChunkAddress> chunks) {
        Continuations findIdenticalCopy(int number, UnavailableException failure) {
            Continuations copy = locateAgain(
                    pool,
                    failure,
                    current -> new Continuations(
                            current, current.locate(number).chunk().continuations()));
            if (!copy.listChunkIds().equals(listChunkIds())) {
                throw new UnavailableException(
                        "the request outlasted the grace period of a large object that maintenance has re-encoded",
                        failure);
            }
            return copy;
        }

        private List<ByteString> listChunkIds() {
            return ChunkAddress.listKeys(chunks).stream().map(CellKey::row).toList();
        }
    }
}
