package dev.packtable.cluster.content;

import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.ContentStoreRecord;
import dev.packtable.cluster.proto.Hint;
import dev.packtable.cluster.proto.MapRecord;
import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.WriteCells;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.SequencedStore;
import dev.packtable.cluster.storage.StorageException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The node's copy of the tablet map, and the fence that orders content writes against changes of it. Thread-safe.
 *
 * <p>A replica is absent, incomplete or complete. A move makes it incomplete and catch-up makes it complete; losing
 * writes makes it incomplete again; a map without it makes it absent and deletes its cells. A node that is being removed
 * keeps them until {@link #deleteFormerReplica}.
 */
public final class ContentReplicas {
    private static final byte[] RECORD_KEY = {0, 1};

    private final String nodeId;
    private final SequencedStore store;
    private final CellStore cells;
    private final HintLog hints;
    private final BooleanSupplier diskFull;
    private final BooleanSupplier reservedSpaceFull;
    private final long storeId;
    private volatile ReplicaView view;

    public ContentReplicas(
            String nodeId,
            TabletMap initialMap,
            SequencedStore store,
            CellStore cells,
            BooleanSupplier diskFull,
            BooleanSupplier reservedSpaceFull,
            RandomGenerator random) {
        this.nodeId = nodeId;
        this.store = store;
        this.cells = cells;
        this.hints = new HintLog(store, cells.deletedRecordBytes);
        this.diskFull = diskFull;
        this.reservedSpaceFull = reservedSpaceFull;
        ContentStoreRecord record = loadRecord(nodeId, initialMap, store, random);
        this.storeId = record.getStoreId();
        this.view = new ReplicaView(
                nodeId,
                new TabletMap(record.getMap()),
                false,
                Set.copyOf(record.getCompleteTabletIdsList()),
                Done.asFuture());
    }

    private static ContentStoreRecord loadRecord(
            String nodeId, TabletMap initialMap, SequencedStore store, RandomGenerator random) {
        byte[] stored = store.get(RECORD_KEY);
        ContentStoreRecord.Builder record = stored == null
                ? ContentStoreRecord.newBuilder().setMap(initialMap.getRecord())
                : StorageException.parseOrThrow(ContentStoreRecord.parser(), stored).toBuilder();
        if (store.getOrigin() == SequencedStore.Origin.NEW && initialMap.findNode(nodeId) != null) {
            initialMap.getHostedTablets(nodeId).forEach(tablet -> record.addCompleteTabletIds(tablet.getId()));
        } else if (store.getOrigin() != SequencedStore.Origin.INTACT) {
            record.clearCompleteTabletIds().setStoreId(random.nextLong(1, Long.MAX_VALUE));
        }
        return record.build();
    }

    public ReplicaView getView() {
        return view;
    }

    public TabletMap getMap() {
        return view.map();
    }

    public long getStoreId() {
        return storeId;
    }

    public CellStore getCells() {
        return cells;
    }

    public HintLog getHints() {
        return hints;
    }

    /** Starts to take part in quorums. No other method that writes may be called before this. */
    public synchronized void activate() {
        publishMap(view.map(), view.completeTabletIds(), new Batch());
    }

    /** Adopts {@code record} if it is newer than the current map, and returns whether it was. */
    public synchronized boolean installMap(MapRecord record) {
        if (!view.map().isSupersededBy(record)) {
            return false;
        }
        TabletMap next = new TabletMap(record);
        Set<Long> completeTabletIds = new TreeSet<>();
        Batch batch = new Batch();
        for (Tablet tablet : next.getTablets()) {
            if (!tablet.isContent()) {
                continue;
            }
            boolean hosted = tablet.getHosts().contains(nodeId);
            if (hosted && view.isCompleteInSuccessor(tablet)) {
                completeTabletIds.add(tablet.getId());
            } else if (!hosted
                    && !next.isRemovalRequested(nodeId)
                    && view.map()
                            .getContentTablet(tablet.getStartKey())
                            .getHosts()
                            .contains(nodeId)) {
                cells.addTabletDelete(batch, tablet);
            }
        }
        Set<String> formerPeerIds = view.map().getPeerIds(nodeId);
        formerPeerIds.removeAll(next.getPeerIds(nodeId));
        formerPeerIds.forEach(peerId -> hints.deleteAll(batch, peerId));
        boolean deletes = !batch.getChanges().isEmpty();
        publishMap(next, completeTabletIds, batch);
        if (deletes) {
            Futures.onSuccess(view.fence(), _ -> cells.mayHaveGarbage.set(true));
        }
        return true;
    }

    /** Deletes the cells of a tablet that this node does not host, unless the tablet has changed. */
    public synchronized CompletableFuture<Done> deleteFormerReplica(Tablet tablet) {
        if (view.map().getTablet(tablet.getId()).getEpoch() != tablet.getEpoch()) {
            throw RpcException.ofRefusal(tablet + " has changed since epoch " + tablet.getEpoch());
        }
        Batch batch = new Batch();
        cells.addTabletDelete(batch, tablet);
        publishMap(view.map(), view.completeTabletIds(), batch);
        return view.fence().whenComplete((_, _) -> cells.mayHaveGarbage.set(true));
    }

    /** The view changes before {@code batch} deletes anything, so a read that misses a deleted cell sees the new view. */
    private void publishMap(TabletMap map, Set<Long> completeTabletIds, Batch batch) {
        NodeRecord self = map.findNode(nodeId);
        CompletableFuture<Done> fence = new CompletableFuture<>();
        view = new ReplicaView(
                nodeId, map, self != null && self.getContentStoreId() == storeId, completeTabletIds, fence);
        Futures.onSuccess(cells.rewriteFence.submitBatch(addViewRecord(batch), store::write), fence::complete);
    }

    private Batch addViewRecord(Batch batch) {
        ContentStoreRecord record = ContentStoreRecord.newBuilder()
                .setStoreId(storeId)
                .setMap(view.map().getRecord())
                .addAllCompleteTabletIds(view.completeTabletIds())
                .build();
        return batch.put(RECORD_KEY, record.toByteArray());
    }

    /**
     * Records that this node has copied every cell from enough complete replicas at the tablet's epoch. Its peers get
     * {@code hint}, because the replica that it replaces may have held the last hints of writes that they missed.
     */
    public synchronized CompletableFuture<Done> markComplete(Tablet tablet, Hint hint) {
        view.checkCurrent(tablet.getId(), tablet.getEpoch());
        Set<Long> completeTabletIds = new TreeSet<>(view.completeTabletIds());
        completeTabletIds.add(tablet.getId());
        view = new ReplicaView(nodeId, view.map(), true, completeTabletIds, view.fence());
        return commit(tablet.getId(), tablet.getEpoch(), addViewRecord(new Batch()), hint.toByteArray());
    }

    /** Applies {@code write} if {@code tabletEpoch} is current. May block on the disk. */
    public CompletableFuture<Done> write(long tabletId, long tabletEpoch, WriteCells write) {
        view.checkCurrent(tabletId, tabletEpoch);
        if (write.getCellsCount() > 0 && (write.getUseReservedSpace() ? reservedSpaceFull : diskFull).getAsBoolean()) {
            throw RpcException.ofRefusal("the disk is full");
        }

        cells.written.set(true);
        if (write.getBatchId() == 0) {
            return cells.write(write, batch -> commit(tabletId, tabletEpoch, batch, null));
        }
        long batchId = write.getBatchId();
        byte[] hint = HintLog.encodeHint(write, view.map().getDeletionFence());
        return cells.write(write, batch -> commit(tabletId, tabletEpoch, batch, hint))
                .thenApply(done -> {
                    hints.recordAppliedBatch(batchId);
                    return done;
                });
    }

    private synchronized CompletableFuture<Done> commit(
            long tabletId, long tabletEpoch, Batch batch, byte @Nullable [] hint) {
        view.checkCurrent(tabletId, tabletEpoch);
        List<String> peerIds = view.map().getTablet(tabletId).getHostsExcept(nodeId);
        return cells.rewriteFence.submitBatch(
                batch,
                _ -> store.writeNumbered(sequence -> {
                    if (hint != null) {
                        peerIds.forEach(peerId -> hints.append(batch, peerId, sequence, hint));
                    }
                    return batch;
                }));
    }
}
