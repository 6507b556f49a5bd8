package dev.packtable.cli.backup;

import dev.packtable.cli.client.Git;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.transfer.Jobs;
import dev.packtable.cli.transfer.TransferBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Checks snapshots, and reads what they share only once. Used once. */
final class BackupVerifier {
    private final BackupDirectory directory;
    private final DataFiles files;
    private final RefLayers refLayers;
    private final Jobs jobs;
    private final @Nullable Path scratchDirectory;
    private final Set<DataFile> intactFiles = ConcurrentHashMap.newKeySet();
    private final Set<DataFile> restorableManifests = ConcurrentHashMap.newKeySet();

    /** With a {@code scratchDirectory}, git also hashes every object and checks that each ref's history is complete. */
    BackupVerifier(BackupDirectory directory, Jobs jobs, @Nullable Path scratchDirectory) {
        this.directory = directory;
        this.files = directory.getDataFiles();
        this.refLayers = new RefLayers(files);
        this.jobs = jobs;
        this.scratchDirectory = scratchDirectory;
    }

    /** Returns all files that the snapshots need, or throws if any snapshot is damaged. */
    Set<DataFile> verifySnapshots(List<String> ids) throws IOException, InterruptedException {
        Map<String, Snapshot> snapshotById = new LinkedHashMap<>();
        for (String id : ids) {
            try {
                Snapshot snapshot = directory.readSnapshot(id);
                snapshotById.put(id, snapshot);
                findDefects(snapshot.listClusterFiles()).forEach(System.out::println);
            } catch (DamagedBackupException e) {
                System.out.println(e.getMessage());
            }
        }
        verifyPools(snapshotById.values());
        List<String> damagedIds = new ArrayList<>();
        for (String id : ids) {
            Snapshot snapshot = snapshotById.get(id);
            boolean isIntact = snapshot != null
                    && intactFiles.containsAll(snapshot.listClusterFiles())
                    && snapshot.listPools().stream()
                            .map(Snapshot.Pool::manifest)
                            .allMatch(restorableManifests::contains);
            System.out.println("snapshot " + id + ": " + (isIntact ? "intact" : "damaged"));
            if (!isIntact) {
                damagedIds.add(id);
            }
        }
        if (!damagedIds.isEmpty()) {
            throw new CommandException(
                    damagedIds.size() + " of " + ids.size()
                            + " snapshots are damaged; 'packtable backup create --full' adds one that relies on no damaged file");
        }
        return intactFiles;
    }

    private void verifyPools(Collection<Snapshot> snapshots) throws IOException, InterruptedException {
        Map<String, SequencedSet<Snapshot.Pool>> statesByPoolId = new LinkedHashMap<>();
        snapshots.stream()
                .flatMap(snapshot -> snapshot.listPools().stream())
                .forEach(pool -> statesByPoolId
                        .computeIfAbsent(pool.id(), _ -> new LinkedHashSet<>())
                        .add(pool));
        int repositoryCount = statesByPoolId.values().stream()
                .mapToInt(states -> states.getLast().repositoryCount())
                .sum();
        try (TransferBatch batch = new TransferBatch(repositoryCount)) {
            jobs.forEach(
                    statesByPoolId.values(),
                    states -> batch.runTransfer(
                            "pool " + states.getLast().id(),
                            states.getLast().repositoryCount(),
                            () -> verifyPool(states)));
        }
    }

    /** Checks the states of one pool, oldest first, so that each adds little to the previous one. Returns a summary. */
    private String verifyPool(Collection<Snapshot.Pool> states) throws IOException, InterruptedException {
        Set<String> defects = new LinkedHashSet<>();
        Set<String> completeTips = new HashSet<>();
        try (ScratchRepository scratch =
                scratchDirectory == null ? null : new ScratchRepository(files, scratchDirectory)) {
            for (Snapshot.Pool state : states) {
                try {
                    PoolManifest manifest = PoolManifest.read(files, state.manifest());
                    intactFiles.add(state.manifest());
                    List<String> fileDefects = findDefects(manifest.listFiles());
                    if (!fileDefects.isEmpty()) {
                        defects.addAll(fileDefects);
                        continue;
                    }
                    if (scratch != null && !manifest.members().isEmpty()) {
                        verifyConnectivity(manifest, scratch, completeTips);
                    }
                    restorableManifests.add(state.manifest());
                } catch (CommandException e) {
                    defects.add(String.valueOf(e.getMessage()));
                }
            }
        }
        if (!defects.isEmpty()) {
            throw new CommandException(String.join("; ", defects));
        }
        return "intact";
    }

    /** {@code completeTips} has the tips whose history is known to be in {@code scratch}, and gets the new ones. */
    private void verifyConnectivity(PoolManifest manifest, ScratchRepository scratch, Set<String> completeTips)
            throws IOException, InterruptedException {
        if (!scratch.isPrefixOf(manifest.packs())) {
            completeTips.clear();
        }
        Git git = scratch.loadPacks(manifest);
        Set<String> tips = refLayers.collectTips(manifest.listRefs());
        tips.removeAll(completeTips);
        if (!tips.isEmpty()) {
            git.runWithInput(Git.formatRange(tips, completeTips), "rev-list", "--objects", "--quiet", "--stdin");
            completeTips.addAll(tips);
        }
    }

    /** Returns a message for each damaged file. */
    private List<String> findDefects(Collection<DataFile> candidates) throws IOException {
        List<String> defects = new ArrayList<>();
        for (DataFile file : candidates) {
            try {
                if (!intactFiles.contains(file)) {
                    files.verifyDigest(file);
                    intactFiles.add(file);
                }
            } catch (DamagedBackupException e) {
                defects.add(String.valueOf(e.getMessage()));
            }
        }
        return defects;
    }
}
