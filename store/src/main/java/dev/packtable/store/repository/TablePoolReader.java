package dev.packtable.store.repository;

import dev.packtable.store.ObjectId;
import dev.packtable.store.PackResponse;
import dev.packtable.store.PoolReader;
import dev.packtable.store.Repository;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.maintenance.LostData;
import dev.packtable.store.maintenance.PoolMembers;
import dev.packtable.store.pack.PoolPackPlanner;
import dev.packtable.store.pack.TrailerCache;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolRead;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.support.Codecs;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;

/** The {@link PoolReader} of one pool. */
record TablePoolReader(
        StoreServices services,
        PoolId poolId,
        TrailerCache trailers,
        Function<RepositoryState, Repository> repositoryFactory)
        implements PoolReader {
    private static final int FINGERPRINT_BYTES = 16;

    @Override
    public List<Member> listMembers(long afterKey, int limit) {
        return new PoolMembers(services, poolId)
                .listAfter(afterKey, limit).stream().map(this::createMember).toList();
    }

    @Override
    public Optional<Member> findMember(long key) {
        return RepositoryState.read(services, new MemberId(poolId, key))
                .filter(state -> !state.hasMoved())
                .map(this::createMember);
    }

    @Override
    public Optional<PackResponse> planPoolPack(Collection<ObjectId> wants, Collection<ObjectId> haves) {
        return services.readPool(poolId, PoolCell.RETAINED_ONLY.createQuery())
                .filter(read -> !hasRetainedWant(read, wants))
                .flatMap(read -> new PoolPackPlanner(services, read.loader(), trailers).planPack(wants, haves));
    }

    /** It reads the members only if one of {@code wants} was unreachable in the last GC. */
    private boolean hasRetainedWant(PoolRead read, Collection<ObjectId> wants) {
        ObjectLoader loader = read.loader();
        return read.cells().find(PoolCell.RETAINED_ONLY).stream().anyMatch(cell -> {
            RoaringBitmap retained = LostData.tryRead(() -> loader.readBitmap(PoolCell.RETAINED_ONLY.decode(cell)))
                    .orElseGet(loader::listLiveNumbers);
            RoaringBitmap unreached = new RoaringBitmap();
            loader.findNumbers(wants, loader::isLive).values().forEach(want -> unreached.add(want.number()));
            unreached.and(retained);
            return !unreached.isEmpty()
                    && new PoolMembers(services, poolId).readAll().noneMatch(member -> {
                        unreached.andNot(member.getReachable());
                        return unreached.isEmpty();
                    });
        });
    }

    /** The fingerprint hashes content, not cell versions, which repeat if an operator rolls back all disks of a cluster. */
    private Member createMember(RepositoryState state) {
        MessageDigest digest = Codecs.createDigest("SHA-256");
        digest.update(state.getRecord().toByteArray());
        for (RefEntry ref : state.listOverlay(0)) {
            digest.update(Codecs.encodeRefName("\0" + ref.name() + "\0").asReadOnlyByteBuffer());
            digest.update(ref.record().toByteArray());
        }
        String fingerprint = HexFormat.of().formatHex(digest.digest(), 0, FINGERPRINT_BYTES);
        return new Member(state.getId().member(), fingerprint, repositoryFactory.apply(state));
    }
}
