package dev.packtable.cluster.raft;

import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.cluster.storage.Batch;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Writes for a replica from any thread, in the order of the calls. It writes nothing once the replica has stopped. */
interface BatchWriter {
    /** Completes on the scheduler once {@code batch} is durable. Fails with {@link CancellationException} if it is dropped. */
    CompletableFuture<Done> write(Batch batch);

    /** {@code isStopped} and {@code target} are called on {@code scheduler}. */
    static BatchWriter create(Scheduler scheduler, BooleanSupplier isStopped, BatchWriter target) {
        return batch -> Done.asFuture()
                .thenComposeAsync(
                        _ -> isStopped.getAsBoolean()
                                ? CompletableFuture.failedFuture(new CancellationException("the replica has stopped"))
                                : target.write(batch),
                        scheduler);
    }
}
