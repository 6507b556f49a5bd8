package dev.packtable.store.ingest;

import static org.eclipse.jgit.lib.Constants.R_HEADS;

import dev.packtable.store.PendingPush;
import dev.packtable.store.PushRequest;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RefResult;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.refs.RefNames;
import dev.packtable.store.refs.RefSet;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.table.UnavailableException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.eclipse.jgit.lib.Constants;

/** The commands of one push, and which of them are rejected so far. Not thread-safe: each attempt has a copy. */
final class CommandSet {
    /** Beside the name and the ID. */
    private static final long STORED_REF_OVERHEAD_BYTES = 20;

    private final PushRequest request;
    private final Map<String, String> rejections = new HashMap<>();
    private List<RefCommand> pending;
    private boolean isPolicyApplied;

    CommandSet(PushRequest request) {
        this.request = request;
        pending = request.commands();
        for (RefCommand command : pending) {
            request.policy().findDenial(command.name()).ifPresent(reason -> rejections.put(command.name(), reason));
        }
        removeRejected();
        Set<String> names = new HashSet<>();
        rejectIf(command -> !names.add(command.name()), "the push has several commands for this ref");
        rejectIf(command -> !RefNames.isValid(command.name()), "funny refname");
        rejectIf(
                command -> command.isCreate() && !request.isImport() && !RefNames.isClonable(command.name()),
                "a clone could not store this refname: it is too long, or below refs/heads/HEAD/");
    }

    CommandSet(CommandSet other) {
        request = other.request;
        rejections.putAll(other.rejections);
        pending = other.pending;
        isPolicyApplied = other.isPolicyApplied;
    }

    List<RefCommand> getPending() {
        return pending;
    }

    List<RefResult> getResults() {
        return request.commands().stream()
                .<RefResult>map(command -> {
                    String reason = rejections.get(command.name());
                    return reason == null ? new RefResult.Updated() : new RefResult.Rejected(reason);
                })
                .toList();
    }

    /** Rejects the commands that do not fit the repository's current refs and settings. */
    void checkAgainst(RepositoryState state) {
        RefSet refs = state.getRefsLazily();
        RepositorySettings settings = state.getSettings();
        String headTarget = settings.getHeadTarget();
        // This rule is first, since any later one would show whether a hidden ref exists.
        rejectIf(
                command -> !request.isAdmin() && settings.isRestricted(command),
                "updating a hidden or protected ref needs admin permission");
        rejectIf(command -> !refs.getIdOrZero(command.name()).equals(command.oldId()), RefResult.OUTDATED.reason());
        rejectIf(
                command -> command.isDelete() && command.name().equals(headTarget),
                "deletion of the current branch prohibited");
        long maxRefBytes = state.getMaxSnapshotBytes();
        if (state.getSnapshotBytes() + estimateCreatedBytes() > maxRefBytes) {
            rejectIf(RefCommand::isCreate, "the refs would exceed the limit of " + maxRefBytes + " bytes");
        }
        Set<String> deleted = pending.stream()
                .filter(RefCommand::isDelete)
                .map(RefCommand::name)
                .collect(Collectors.toSet());
        NavigableSet<String> created = new TreeSet<>();
        rejectIf(
                command ->
                        command.isCreate() && !command.isDelete() && !tryCreate(command.name(), refs, deleted, created),
                "refname conflict: a ref cannot be a prefix of another");
    }

    /** Puts the default branch first, and then {@code master}, the most likely other default. */
    static Comparator<RefCommand> orderByDefaultBranch(RepositoryState state) {
        List<String> preferredNames =
                List.of(R_HEADS + Constants.MASTER, state.getSettings().getHeadTarget());
        return Comparator.comparingInt(command -> -preferredNames.lastIndexOf(command.name()));
    }

    boolean hasRejections() {
        return !rejections.isEmpty();
    }

    void rejectNonFastForwards(RepositoryState state, Set<String> nonFastForwardRefs) {
        if (!state.getRecord().getAllowForcePush()) {
            rejectIf(
                    command -> nonFastForwardRefs.contains(command.name())
                            && !request.forcedRefNames().contains(command.name()),
                    "non-fast-forward");
        }
    }

    /** Asks the caller's policy, unless an earlier attempt has its verdict. */
    void applyPolicy(Supplier<PendingPush> push) {
        if (!isPolicyApplied && !pending.isEmpty()) {
            try {
                request.policy().findRejections(push.get()).forEach(rejections::putIfAbsent);
            } catch (StaleSnapshotException e) {
                // Another attempt would commit without a verdict.
                throw new UnavailableException(String.valueOf(e.getMessage()), e);
            }
            isPolicyApplied = true;
            removeRejected();
        }
    }

    void checkAccess() {
        request.policy().checkAccess();
    }

    void rejectIf(Predicate<RefCommand> isRejected, String reason) {
        for (RefCommand command : pending) {
            if (isRejected.test(command)) {
                rejections.put(command.name(), reason);
            }
        }
        removeRejected();
    }

    private long estimateCreatedBytes() {
        return pending.stream()
                .filter(RefCommand::isCreate)
                .mapToLong(command -> STORED_REF_OVERHEAD_BYTES
                        + command.newId().getLength()
                        + command.name().length())
                .sum();
    }

    private void removeRejected() {
        if (rejections.isEmpty()) {
            return;
        }
        if (request.isAtomic()) {
            pending.forEach(command -> rejections.putIfAbsent(command.name(), "atomic push failure"));
        }
        pending = pending.stream()
                .filter(command -> !rejections.containsKey(command.name()))
                .toList();
    }

    /** Adds {@code name} to {@code created}, unless a ref above or below it would exist after the push. */
    private static boolean tryCreate(String name, RefSet refs, Set<String> deleted, NavigableSet<String> created) {
        String prefix = name + '/';
        String nextCreated = created.ceiling(prefix);
        boolean hasDescendant = (nextCreated != null && nextCreated.startsWith(prefix))
                || refs.list(prefix, "").anyMatch(ref -> !deleted.contains(ref.name()));
        boolean hasAncestor = RefNames.listAncestors(name).stream()
                .anyMatch(ancestor ->
                        created.contains(ancestor) || (refs.find(ancestor).isPresent() && !deleted.contains(ancestor)));
        return !hasDescendant && !hasAncestor && created.add(name);
    }
}
