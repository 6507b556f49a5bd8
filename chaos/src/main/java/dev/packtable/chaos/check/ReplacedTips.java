package dev.packtable.chaos.check;

import dev.packtable.chaos.record.Operation;
import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The exception of P6: the force-updated and deleted tips whose history a Git fetch may still be served. */
final class ReplacedTips {
    private final CommitGraph graph;
    private final long gracePeriodNanos;
    private final Map<String, List<Replacement>> replacementsByRepository = new HashMap<>();
    private final Map<String, List<Operation>> revocationsByRepository = new HashMap<>();
    private final Map<String, String> previousNames = new HashMap<>();
    private final List<Operation> clockFaults = new ArrayList<>();

    private record Replacement(Operation update, String tipId) {}

    ReplacedTips(List<Operation> history, CommitGraph graph, Duration gracePeriod) {
        this.graph = graph;
        gracePeriodNanos = gracePeriod.toNanos();
        history.forEach(this::addOperation);
    }

    /** Returns the tips that {@code read} may rely on in addition to the refs. */
    List<String> listTipIds(Operation read) {
        List<String> tipIds = new ArrayList<>();
        if (!(read.request() instanceof Request.ReadObjects request)
                || !read.channel().endsWith("fetch")) {
            return tipIds;
        }
        long revocationNanos = Long.MIN_VALUE;
        Set<String> names = new HashSet<>();
        for (String name = request.repository(); name != null && names.add(name); name = previousNames.get(name)) {
            for (Operation revocation : revocationsByRepository.getOrDefault(name, List.of())) {
                if (revocation.endNanos() < read.startNanos()) {
                    revocationNanos = Math.max(revocationNanos, revocation.startNanos());
                }
            }
            for (Replacement replacement : replacementsByRepository.getOrDefault(name, List.of())) {
                if (replacement.update().computeEffectDeadline() >= revocationNanos
                        && mayBeWithinGracePeriod(replacement.update(), read)) {
                    tipIds.add(replacement.tipId());
                }
            }
        }
        return tipIds;
    }

    private boolean mayBeWithinGracePeriod(Operation update, Operation read) {
        return update.startNanos() <= read.endNanos()
                && (update.computeEffectDeadline() >= read.startNanos() - gracePeriodNanos
                        || overlapsClockFault(update)
                        || overlapsClockFault(read));
    }

    private boolean overlapsClockFault(Operation operation) {
        return clockFaults.stream()
                .anyMatch(fault ->
                        fault.startNanos() <= operation.endNanos() && fault.endNanos() >= operation.startNanos());
    }

    private void addOperation(Operation operation) {
        boolean mayHaveEffect = operation.response().outcome().mayHaveEffect();
        switch (operation.request()) {
            case Request.UpdateRefs update
            when mayHaveEffect -> {
                for (RefChange change : update.changes()) {
                    if (change.newId().equals(RefChange.ZERO_ID) || !graph.isFastForward(change)) {
                        replacementsByRepository
                                .computeIfAbsent(update.repository(), _ -> new ArrayList<>())
                                .add(new Replacement(operation, change.oldId()));
                    }
                }
            }
            case Request.CopyRepository copy
            when mayHaveEffect && copy.removesSource() -> previousNames.put(copy.repository(), copy.source());
            case Request.OnRepository request
            when operation.response().hasSucceeded() && isRevocation(request) ->
                revocationsByRepository
                        .computeIfAbsent(request.repository(), _ -> new ArrayList<>())
                        .add(operation);
            case Request.InjectFault injection
            when injection.fault().equals("WRONG_CLOCKS") -> clockFaults.add(operation);
            default -> {}
        }
    }

    /** The workload sets {@code public} only on private repositories. */
    private static boolean isRevocation(Request request) {
        return switch (request) {
            case Request.DeleteRepository _ -> true;
            case Request.RunMaintenance maintenance ->
                maintenance.tasks().contains("gc") || maintenance.tasks().contains("detach");
            case Request.UpdateSettings update ->
                update.settings().getOrDefault("public", false).equals(true);
            default -> false;
        };
    }
}
