package dev.packtable.cli.transfer;

import dev.packtable.cli.support.CommandException;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Exports all repositories with a prefix. Further rounds follow those that lose their name meanwhile. Used once. */
final class ClusterExporter {
    private static final int MAX_ROUND_COUNT = 10;

    private final RepositoryExporter exporter;
    private final RepositoryLister lister;
    private final Jobs jobs;
    private final String prefix;

    /** The repositories that this run has exported, or has reported as failed. */
    private final Map<RepositoryName, String> finishedIdByName = new ConcurrentHashMap<>();

    ClusterExporter(RepositoryExporter exporter, RepositoryLister lister, Jobs jobs, String prefix) {
        this.exporter = exporter;
        this.lister = lister;
        this.jobs = jobs;
        this.prefix = prefix;
    }

    void exportRepositories() throws IOException, InterruptedException {
        Map<String, RepositoryName> liveNameById = jobs.runJob(() -> lister.listNamesById(prefix));
        if (liveNameById.isEmpty()
                && exporter.output().scanCopies().keySet().stream()
                        .noneMatch(name -> name.value().startsWith(prefix))) {
            throw new CommandException("no repository has a name that starts with '" + prefix + "'");
        }
        Set<String> requiredIds = new LinkedHashSet<>(liveNameById.keySet());
        try (TransferBatch batch = new TransferBatch(requiredIds.size())) {
            for (int round = 1; ; round++) {
                exportRound(selectRepositories(requiredIds, liveNameById), liveNameById, batch);
                Queue<String> pendingIds = listPendingIds(requiredIds, liveNameById);
                if (pendingIds.isEmpty()) {
                    batch.throwIfAnyFailed("run the command again to retry them");
                    return;
                } else if (round == MAX_ROUND_COUNT) {
                    throw new CommandException("repositories "
                            + pendingIds.stream().map(liveNameById::get).toList()
                            + " are listed, but were not found in " + MAX_ROUND_COUNT
                            + " attempts; run the command again");
                }
                liveNameById = jobs.runJob(() -> lister.listNamesById(prefix));
            }
        }
    }

    private Queue<String> listPendingIds(Set<String> requiredIds, Map<String, RepositoryName> liveNameById) {
        Set<String> finishedIds = new HashSet<>(finishedIdByName.values());
        Queue<String> pendingIds = new ArrayDeque<>(requiredIds);
        pendingIds.removeIf(id -> finishedIds.contains(id) || !liveNameById.containsKey(id));
        return pendingIds;
    }

    /** Selects one pending repository per name. A finished one whose copy is in the way becomes pending again. */
    private Map<String, RepositoryName> selectRepositories(
            Set<String> requiredIds, Map<String, RepositoryName> liveNameById) {
        Map<String, RepositoryName> selectedNameById = new LinkedHashMap<>();
        Set<RepositoryName> selectedNames = new HashSet<>();
        Queue<String> pendingIds = listPendingIds(requiredIds, liveNameById);
        for (String id = pendingIds.poll(); id != null; id = pendingIds.poll()) {
            RepositoryName name = liveNameById.get(id);
            if (name != null && selectedNames.add(name)) {
                selectedNameById.put(id, name);
                Optional.ofNullable(finishedIdByName.remove(name)).ifPresent(pendingIds::add);
            }
        }
        return selectedNameById;
    }

    private void exportRound(
            Map<String, RepositoryName> nameById, Map<String, RepositoryName> liveNameById, TransferBatch batch)
            throws IOException, InterruptedException {
        jobs.runJob(exporter.output(), output -> {
            Map<RepositoryName, ExportMetadata> copies = output.scanCopies();
            copies.keySet().removeAll(finishedIdByName.keySet());
            exporter.moveStaleCopies(copies, nameById, liveNameById, prefix);
        });
        jobs.forEach(nameById.entrySet(), entry -> {
            RepositoryName name = entry.getValue();
            finishedIdByName.put(name, entry.getKey());
            batch.runTransfer(name.value(), () -> {
                Optional<String> summary = jobs.runJob(() -> exporter.exportRepository(name, entry.getKey()));
                if (summary.isEmpty()) {
                    finishedIdByName.remove(name);
                }
                return summary.orElse("skipped: it was deleted, or follows under its new name");
            });
        });
    }
}
