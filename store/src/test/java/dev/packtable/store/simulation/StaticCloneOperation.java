package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import dev.packtable.store.Deepen;
import dev.packtable.store.FetchRequest;
import dev.packtable.store.ObjectFilter;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StaticPack;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** A clone that downloads a static pack in ranges, each in a request of its own. It then asks another repository for that pack. */
final class StaticCloneOperation extends Operation {
    private static final Duration BUILD_DURATION = Duration.ofMillis(600);

    private final RepositoryName otherName;

    StaticCloneOperation(ClientContext context, RepositoryName name, RepositoryName otherName) {
        super(context, name);
        this.otherName = otherName;
    }

    @Override
    List<RepositoryName> listRequiredNames() {
        return List.of(name, otherName);
    }

    @Override
    void execute(RepositoryStore store) throws IOException {
        if (!tryClone(store)) {
            // The first attempt may have started a build.
            context.scheduler().sleep(BUILD_DURATION);
            tryClone(store);
        }
    }

    /** Returns whether a pack was offered. */
    private boolean tryClone(RepositoryStore store) throws IOException {
        Snapshot snapshot = openSnapshot(store, name);
        List<ModelObject> wants = random.selectSubset(
                snapshot.state().refs().values().stream().distinct().toList(), random.nextBoolean() ? 1 : 0.7);
        FetchRequest request = new FetchRequest(
                ModelObject.listIds(wants),
                List.of(),
                List.of(),
                new Deepen.None(),
                ObjectFilter.NONE,
                true,
                true,
                false);
        StaticPack.Offer offer = snapshot.repository().offerStaticPack(request).orElse(null);
        if (offer == null) {
            return false;
        }
        PackCodec.Pack remainder =
                context.packs().parsePack(downloadPack(offer.remainderPlanner().get()));
        ObjectSet expected = ObjectSet.ofClosure(wants).subtract(remainder.objects());
        checkInvariant(remainder.getExternalBases().isEmpty(), "P2: the inline pack of a clone is thin");
        checkInvariant(
                ObjectSet.ofClosure(wants).containsAll(remainder.objects()),
                "P6: the inline pack has unwanted objects");
        StaticPackOffer offered =
                new StaticPackOffer(offer.pack().getName(), offer.pack().getHash(), expected);
        context.staticPacksByName().put(offered.name(), offered);
        Optional<byte[]> bytes =
                downloadRanges(store, snapshot.state(), offered, offer.pack().getSizeBytes());
        if (bytes.isPresent()) {
            offered.checkPack(context, bytes.get());
            offered.findPack(openSnapshot(store, otherName));
        }
        return true;
    }

    private Optional<byte[]> downloadRanges(
            RepositoryStore store, ModelRepository offerState, StaticPackOffer offered, long size) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        for (int rangeCount = random.nextInt(1, 4); rangeCount > 0; rangeCount--) {
            int maxDelayMillis = 3 * (int) context.refusals().gracePeriod().toMillis();
            context.scheduler().sleep(Duration.ofMillis(random.nextLogUniform(1, maxDelayMillis)));
            Snapshot current = openSnapshot(store, name);
            Optional<StaticPack> pack = offered.findPack(current);
            if (pack.isEmpty()) {
                checkInvariant(
                        !offered.isVisibleIn(current.state())
                                || context.refusals().hasOutlastedGracePeriod(this)
                                || context.refusals().steps().hasStaticPackWrite(this, offerState.pool())
                                || !current.state().id().equals(offerState.id()),
                        "the offered static pack of %s is gone without a cause",
                        offerState);
                return Optional.empty();
            }
            long end = rangeCount == 1 ? size : random.nextLong(output.size(), size);
            pack.get().writeRange(output, output.size(), end);
            checkInvariant(output.size() == end, "a range ends at %d instead of %d", output.size(), end);
            if (!current.state().pool().equals(offerState.pool())) {
                recordOutcome(Coverage.Outcome.STATIC_PACK_SERVED_AFTER_DETACH);
            }
        }
        return Optional.of(output.toByteArray());
    }
}
