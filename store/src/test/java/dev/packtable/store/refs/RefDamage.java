package dev.packtable.store.refs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RefRecord;
import dev.packtable.store.proto.RefSnapshot;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.Mutation;
import java.util.function.IntUnaryOperator;
import org.roaringbitmap.RoaringBitmap;

/** Writes ref snapshots whose object IDs are right and whose numbers are wrong. */
public final class RefDamage {
    private RefDamage() {}

    /** Replaces the branches and tags of {@code state} with a snapshot in which {@code mapping} has changed each number. */
    public static void replaceNumbers(StoreServices services, RepositoryState state, IntUnaryOperator mapping) {
        ObjectLoader loader = state.getLoader();
        RefLayer layer = RefLayer.create(
                state.getRefs().listAll().map(ref -> mapNumbers(ref, mapping)).iterator());
        RoaringBitmap reachable = RoaringBitmap.bitmapOfUnordered(
                state.getReachable().stream().map(mapping).toArray());
        RefSnapshot.Builder snapshot = RefSnapshot.newBuilder()
                .addLayers(services.writeValue(loader.getSnapshot(), layer.getBytes()))
                .setReachable(services.writeValue(loader.getSnapshot(), Codecs.encodeBitmap(reachable)));
        assertThat(state.replaceRecord(
                                state.startWrite(),
                                state.getRecord().toBuilder()
                                        .setSharedRefs(snapshot)
                                        .build())
                        .add(Mutation.deleteRange(
                                PoolCell.REF.getRange(state.getId().member())))
                        .tryCommit())
                .isTrue();
    }

    private static RefEntry mapNumbers(RefEntry ref, IntUnaryOperator mapping) {
        RefRecord.Builder record = ref.record().toBuilder();
        record.setNumber(mapping.applyAsInt(record.getNumber()));
        if (record.getType() == OBJ_TAG) {
            record.setPeeledNumber(mapping.applyAsInt(record.getPeeledNumber()));
        }
        return new RefEntry(ref.name(), record.build());
    }
}
