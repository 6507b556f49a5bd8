package dev.packtable.bench.workload;

import static org.eclipse.jgit.lib.Constants.R_HEADS;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import dev.packtable.bench.host.GitServer;
import dev.packtable.testkit.client.GitClient;
import dev.packtable.testkit.client.ReceivedPack;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.pack.ObjectId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.eclipse.jgit.lib.Constants;

/**
 * An answer about a repository that another process pushes to. {@link PushLog#checkObservation} checks it.
 *
 * @param startMillis since the epoch, before the request was sent
 * @param movingRefs the IDs of the listed refs that pushes move, by name
 * @param objectCount the size of a clone's pack, and 0 for a poll
 */
public record Observation(
        String repository,
        RequestKind kind,
        long startMillis,
        Map<String, String> movingRefs,
        long fixedRefsHash,
        int objectCount) {
    /**
     * Prepares a full or depth-1 clone for a process that has no model of the repository.
     *
     * @param listsAllRefs false to list only {@code defaultBranch}, as for a {@link SharedBranch}
     */
    public static Request prepareClone(
            RequestKind kind,
            GitServer server,
            String repository,
            String defaultBranch,
            boolean listsAllRefs,
            Consumer<Observation> log) {
        return () -> {
            long startMillis = System.currentTimeMillis();
            try (GitClient client = server.connect(repository)) {
                Map<String, ObjectId> refs = listsAllRefs
                        ? client.listRefs(R_HEADS, R_TAGS, Constants.HEAD)
                        : client.listRefs(defaultBranch, Constants.HEAD);
                ObjectId tip = refs.get(defaultBranch);
                if (refs.remove(Constants.HEAD) == null || tip == null) {
                    throw new WrongAnswerException(repository + ": HEAD or " + defaultBranch + " is not advertised");
                }
                ReceivedPack pack = kind == RequestKind.CLONE
                        ? client.fetchPack(refs.values(), List.of(), List.of(), null)
                        : client.fetchPack(List.of(tip), List.of(), FetchPlan.DEPTH_ONE_OPTIONS, null);
                Map<String, String> movingRefs = new HashMap<>();
                refs.forEach((name, id) -> {
                    if (name.equals(defaultBranch) || name.startsWith(HostedRepository.TOPIC_BRANCH_PREFIX)) {
                        movingRefs.put(name, id.name());
                    }
                });
                refs.keySet().removeAll(movingRefs.keySet());
                log.accept(new Observation(
                        repository, kind, startMillis, movingRefs, PushLog.hashRefs(refs), pack.objectCount()));
                return new Request.Transfer(pack.byteCount(), pack.firstByteNanos());
            }
        };
    }
}
