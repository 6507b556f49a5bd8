package dev.packtable.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.Git;
import dev.packtable.cli.client.GitTransport;
import dev.packtable.cli.client.TransferRecord;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * The stored link from a source pool to the pool that its members were imported or restored into. A member's name or ID
 * cannot replace it: the name may be a stranger's, and the member may have been detached.
 */
public record PoolLink(String poolId) {
    public static final String KEY_PREFIX = "pool-";

    /** Returns the live pool that {@code source} is or has become. Each restore adds a link to the chain. */
    static Optional<TargetPool> findTarget(ApiClient api, SourcePool source) throws IOException, InterruptedException {
        Set<String> visitedIds = new HashSet<>();
        Optional<String> poolId = source.id() != null ? Optional.of(source.id()) : followLink(api, source.key());
        if (poolId.isEmpty()) {
            return findUnlinkedTarget(api, source);
        }
        for (; poolId.isPresent() && visitedIds.add(poolId.get()); poolId = followLink(api, poolId.get())) {
            List<JsonNode> members = TargetPool.listMembers(api, poolId.get());
            if (!members.isEmpty() && (source.id() != null || hasMemberOf(api, members, source))) {
                return Optional.of(
                        new TargetPool(poolId.get(), ApiClient.getName(members.getFirst()), /* isNew= */ false));
            }
        }
        return Optional.empty();
    }

    static void linkToPool(ApiClient api, SourcePool source, String poolId) throws IOException, InterruptedException {
        read(api, source.key()).writeValue(new PoolLink(poolId));
    }

    /** A link from a path counts only if this holds, since unrelated repositories can take over the path. */
    private static boolean hasMemberOf(ApiClient api, List<JsonNode> liveMembers, SourcePool source)
            throws IOException, InterruptedException {
        Set<RepositoryName> liveNames =
                liveMembers.stream().map(ApiClient::getName).collect(Collectors.toSet());
        Set<String> liveIds = liveMembers.stream().map(ApiClient::getId).collect(Collectors.toSet());
        for (SourceRepository member : source.members()) {
            if (liveNames.contains(member.name())
                    || Provenance.read(api, member.name())
                            .findValue()
                            .filter(found -> liveIds.contains(found.repositoryId()))
                            .isPresent()) {
                return true;
            }
        }
        return false;
    }

    /**
     * An import before cluster version 3 stores no link. The repository with upstream's name then counts as its copy if it has
     * refs, and either upstream has the objects of all of them, or they reach upstream's HEAD.
     */
    private static Optional<TargetPool> findUnlinkedTarget(ApiClient api, SourcePool source)
            throws IOException, InterruptedException {
        SourceRepository upstream = source.members().getFirst();
        JsonNode live = source.members().size() == 1
                ? null
                : api.findRepository(upstream.name()).orElse(null);
        if (live == null) {
            return Optional.empty();
        }
        GitTransport transport = new GitTransport(api.restrictToRepository(ApiClient.getId(live)), live);
        Set<String> tips = Set.copyOf(transport.listRefs().values());
        Git git = new Git(Path.of(upstream.origin()));
        Set<String> headIds = git.findObjectTypes(List.of("HEAD")).keySet();
        boolean isCopy = (!tips.isEmpty() && git.findObjectTypes(tips).keySet().equals(tips))
                || (headIds.stream().anyMatch(transport.format()::isId) && transport.reachesAll(headIds));
        if (!isCopy) {
            return Optional.empty();
        }
        linkToPool(api, source, ApiClient.getPoolId(live));
        return Optional.of(new TargetPool(ApiClient.getPoolId(live), upstream.name(), /* isNew= */ false));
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
