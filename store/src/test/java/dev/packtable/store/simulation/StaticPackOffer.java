package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import dev.packtable.store.ObjectId;
import dev.packtable.store.StaticPack;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;

/** A static pack that a clone was offered, and the objects that its inline pack lacked. */
record StaticPackOffer(String name, ObjectId hash, ObjectSet objects) {
    Optional<StaticPack> findPack(Operation.Snapshot snapshot) {
        Optional<StaticPack> pack = snapshot.repository().findStaticPack(name);
        checkInvariant(
                pack.isEmpty() || isVisibleIn(snapshot.state()),
                "P6: %s served a static pack with the objects %s",
                snapshot.state(),
                objects);
        return pack;
    }

    void checkPack(ClientContext context, byte[] bytes) {
        PackCodec.Pack pack = context.packs().parsePack(bytes);
        checkInvariant(pack.objects().equals(objects), "the static pack has %s instead of %s", pack.objects(), objects);
        checkInvariant(pack.getExternalBases().isEmpty(), "P2: the static pack is thin");
        checkInvariant(
                ObjectId.fromRaw(Arrays.copyOfRange(bytes, bytes.length - hash.getLength(), bytes.length))
                        .equals(hash),
                "the trailer of the static pack is not its hash");
        context.coverage().recordHit(Coverage.Outcome.STATIC_PACK_SERVED);
    }

    boolean isVisibleIn(ModelRepository state) {
        return ObjectSet.ofClosure(state.refs().entrySet().stream()
                        .filter(ref -> !state.settings().isHidden(ref.getKey()))
                        .map(Map.Entry::getValue)
                        .toList())
                .containsAll(objects);
    }
}
