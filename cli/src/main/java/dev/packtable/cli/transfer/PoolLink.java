package dev.packtable.cli.transfer;

import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.PoolClient;
import dev.packtable.cli.client.TransferRecord;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * The stored link from a source pool to the pool that its members were imported or restored into. A member's name or ID
 * cannot replace it: the name may be a stranger's, and the member may have been detached.
 */
public record PoolLink(String poolId) {
    public static final String KEY_PREFIX = "pool-";

    /** Returns a live member of the pool that {@code source} is or has become. Each restore adds a link to the chain. */
    static Optional<RepositoryName> findLiveMember(ApiClient api, SourcePool source)
            throws IOException, InterruptedException {
        Set<String> visitedIds = new HashSet<>();
        Optional<String> poolId = source.id() != null ? Optional.of(source.id()) : followLink(api, source.key());
        for (; poolId.isPresent() && visitedIds.add(poolId.get()); poolId = followLink(api, poolId.get())) {
            for (PoolClient.Member member : new PoolClient(api, poolId.get()).listMembers()) {
                RepositoryName name = ApiClient.getName(member.repository());
                if (!name.isStaging()) {
                    return Optional.of(name);
                }
            }
        }
        return Optional.empty();
    }

    static void linkToPoolOf(ApiClient api, SourcePool source, RepositoryName member)
            throws IOException, InterruptedException {
        read(api, source.key())
                .writeValue(new PoolLink(
                        api.getRepository(member).requiredAt("/pool/id").asText()));
    }

    private static Optional<String> followLink(ApiClient api, String sourceKey)
            throws IOException, InterruptedException {
        return read(api, sourceKey).findValue().map(PoolLink::poolId);
    }

    private static TransferRecord<PoolLink> read(ApiClient api, String sourceKey)
            throws IOException, InterruptedException {
        return TransferRecord.read(api, KEY_PREFIX + DigestUtils.sha256Hex(sourceKey), PoolLink.class);
    }
}
