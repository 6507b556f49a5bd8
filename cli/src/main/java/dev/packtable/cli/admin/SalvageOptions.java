package dev.packtable.cli.admin;

import dev.packtable.cli.config.FrontendSettings;
import dev.packtable.cli.support.ClusterTables;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.PrivateFiles;
import dev.packtable.cluster.TableClient;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.repository.Salvager;
import dev.packtable.store.repository.TableRepositoryStore;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Option;

/** The options of the commands that salvage pools. They run a store of their own, so they need no front end. */
final class SalvageOptions {
    @Option(names = "--accept-data-loss", description = "Required for any change.")
    private boolean isDataLossAccepted;

    @Option(
            names = "--output-dir",
            paramLabel = "DIR",
            description = "Receives packs of the history that salvage removes. Default: ${DEFAULT-VALUE}.")
    private Path packDirectory = Path.of("salvaged-objects");

    void requireConsent(String warning) {
        if (!isDataLossAccepted) {
            throw new CommandException(warning + "; to continue, pass --accept-data-loss");
        }
    }

    /** Salvages the pools of {@code names}, or all pools if it is empty. One pool's failure does not stop the others. */
    void salvagePools(FrontendSettings settings, TableClient client, List<RepositoryName> names) throws IOException {
        PrivateFiles.createDirectories(packDirectory);
        try (TableRepositoryStore store = openStore(settings, client)) {
            Salvager salvager = store.createSalvager();
            List<PoolId> pools = names.isEmpty()
                    ? salvager.listPools()
                    : names.stream().map(salvager::findPool).distinct().toList();
            Set<RepositoryName> changedNames = new HashSet<>();
            int failureCount = names.isEmpty() ? saveAbsentPools(salvager) : 0;
            for (int index = 0; index < pools.size(); index++) {
                PoolId pool = pools.get(index);
                System.err.printf("[%d/%d] checking pool %s%n", index + 1, pools.size(), pool);
                try {
                    salvager.salvagePool(
                            pool, new ProgressPrinter(), new SalvagePrinter(pool, packDirectory, changedNames));
                } catch (RuntimeException e) {
                    System.out.printf("pool %s: not salvaged: %s%n", pool, e);
                    failureCount++;
                }
            }
            if (names.isEmpty() && failureCount == 0) {
                for (RepositoryName name : salvager.listDanglingNames()) {
                    System.out.printf(
                            "%s: no repository has this reserved name; restore it if the forge has one%n", name);
                }
            }
            System.out.printf(
                    "Pools checked: %d. Repositories changed: %d. Failures: %d.%n",
                    pools.size(), changedNames.size(), failureCount);
            if (failureCount > 0) {
                throw new CommandException("the salvage is incomplete; repeat it with 'packtable cluster salvage'");
            }
        }
    }

    /** Comes first, because the sweep deletes their chunks. Returns the number of failures. */
    private int saveAbsentPools(Salvager salvager) throws IOException {
        int failureCount = 0;
        for (var entry : salvager.listAbsentPools().entrySet()) {
            PoolId pool = entry.getKey();
            System.out.printf("pool %s: has chunks but no metadata; it was lost or recently deleted%n", pool);
            try {
                salvager.saveAbsentPool(entry.getValue(), new SalvagePrinter(pool, packDirectory, new HashSet<>()));
            } catch (RuntimeException e) {
                System.out.printf("pool %s: not saved: %s%n", pool, e);
                failureCount++;
            }
        }
        return failureCount;
    }

    private static TableRepositoryStore openStore(FrontendSettings settings, TableClient client) throws IOException {
        StoreOptions defaults = StoreOptions.createDefault(Files.createDirectories(settings.scratchDir()));
        StoreOptions options = new StoreOptions(
                defaults.scratchDirectory(),
                defaults.cacheBytes(),
                defaults.maxPackBytes(),
                /* isMaintenanceAutomatic= */ false,
                settings.gracePeriod().orElse(defaults.gracePeriod()),
                defaults.sweepInterval(),
                settings.getRetentionPeriod());
        return new TableRepositoryStore(ClusterTables.getTables(client), options, new SimpleMeterRegistry());
    }
}
