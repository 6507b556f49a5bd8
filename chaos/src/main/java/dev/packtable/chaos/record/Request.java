package dev.packtable.chaos.record;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What an operation asked for. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Request {
    /** A request of a client, as opposed to a step of the test. */
    sealed interface OnRepository extends Request {
        String repository();
    }

    record CreateRepository(String repository) implements OnRepository {}

    /** A fork or a rename, each of which creates {@code repository} from the refs of {@code source}. */
    record CopyRepository(String repository, String source, boolean removesSource) implements OnRepository {}

    record DeleteRepository(String repository) implements OnRepository {}

    /** Undoes a deletion, before which the repository had {@code refs}. */
    record RestoreRepository(String repository, Map<String, String> refs) implements OnRepository {}

    record UpdateSettings(String repository, Map<String, Object> settings) implements OnRepository {}

    record ListRefs(String repository) implements OnRepository {}

    /**
     * An atomic update.
     *
     * @param parentIds the parents of each commit that the request sends, and the target of each tag, by ID
     * @param baseIds the commits that the request relies on without sending them
     * @param mayForce whether the repository may allow updates that are not fast-forwards
     */
    record UpdateRefs(
            String repository,
            List<RefChange> changes,
            Map<String, List<String>> parentIds,
            Set<String> baseIds,
            boolean mayForce)
            implements OnRepository {}

    /** A commit or merge through REST. The response's refs have the ID that the server gave the commit. */
    record CreateCommit(String repository, String refName, List<String> parentIds) implements OnRepository {}

    /** A read of {@code commitIds}, or of objects that only they and their descendants reach. */
    record ReadObjects(String repository, Set<String> commitIds, boolean fullClone) implements OnRepository {}

    record ReadRefLog(String repository) implements OnRepository {}

    record RunMaintenance(String repository, List<String> tasks) implements OnRepository {}

    /**
     * A commit with {@code on_current_tip}, whose {@code message} is unique. The response's only log entry has one change, of
     * the message, {@code old_id} and {@code commit_id}.
     */
    record CommitOnCurrentTip(String message) implements Request {}

    /** A read of the branch of {@link CommitOnCurrentTip}. The response's only log entry has each commit's message, parent and ID. */
    record ReadCurrentTipCommits() implements Request {}

    /** A change of a repository's rate limit. */
    sealed interface ChangeLimit extends Request {
        String repository();
    }

    record SetLimit(String repository, double requestsPerSecond) implements ChangeLimit {}

    record LiftLimit(String repository) implements ChangeLimit {}

    /** A listing of all names that start with {@code prefix}, in one or more pages. */
    record ListRepositories(String prefix) implements Request {}

    /** One page of the event feed. An empty {@code cursor} starts at the oldest event. */
    record ReadEvents(String cursor) implements Request {}

    /** An interval in which the consumer of the feed reached its end. */
    record DrainEvents() implements Request {}

    /** A run of {@code packtable backup create}. The detail of a successful response is the snapshot's ID. */
    record CreateBackup() implements Request {}

    /** A restore of a whole snapshot into an empty cluster. */
    record RestoreBackup(String snapshotId) implements Request {}

    /** A listing and a verified clone of one repository in the cluster of a {@link RestoreBackup}. */
    record CloneRestored(String snapshotId, String repository) implements Request {}

    /** Lasts from the injection of a fault until its removal. */
    record InjectFault(String fault, List<String> nodeIds) implements Request {}

    /** An interval throughout which no storage node could reach another. */
    record LoseQuorum() implements Request {}

    /** An interval in which at most one replica of each tablet was faulty, so {@code frontendIds} had to serve. */
    record LoseOneReplica(List<String> frontendIds) implements Request {}

    /** The interval between the recovery from one fault and the next fault, in which {@code frontendIds} had to serve. */
    record RunWithoutFault(List<String> frontendIds) implements Request {}

    /** A step of the test, whose failure violates {@code invariant}. */
    record Assertion(Invariant invariant, String description) implements Request {}
}
