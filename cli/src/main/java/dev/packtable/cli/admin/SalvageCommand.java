package dev.packtable.cli.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.packtable.cli.config.FrontendSettings;
import dev.packtable.cli.support.ClusterTables;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cluster.TableClient;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.SalvagedRepository;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.repository.Salvager;
import dev.packtable.store.repository.TableRepositoryStore;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code packtable cluster salvage}. It runs a store of its own, so it needs no front end. */
@Command(name = "salvage", description = "Move back or delete every ref whose history is lost in part.")
final class SalvageCommand implements Callable<Integer> {
    @ArgGroup(multiplicity = "1")
    private ClusterOptions cluster;

    @Parameters(paramLabel = "OWNER/NAME", description = "Salvage the pools of these repositories. Default: all pools.")
    private List<RepositoryName> requestedNames = new ArrayList<>();

    @Option(
            names = "--accept-data-loss",
            description = "Required. 'packtable verify' shows the damage and changes no ref.")
    private boolean isDataLossAccepted;

    @Override
    public Integer call() throws IOException {
        if (!isDataLossAccepted) {
            throw new CommandException(
                    "salvage removes every commit that reaches a lost object; pass --accept-data-loss");
        }
        try (TableClient client = cluster.connectClient()) {
            return salvagePools(cluster.readSettings(), client, requestedNames);
        }
    }

    /** Salvages the pools of {@code names}, or all pools if it is empty, and returns the exit code. */
    static int salvagePools(FrontendSettings settings, TableClient client, List<RepositoryName> names)
            throws IOException {
        try (TableRepositoryStore store = openStore(settings, client)) {
            Salvager salvager = store.createSalvager();
            List<PoolId> pools = names.isEmpty()
                    ? salvager.listPools()
                    : names.stream().map(salvager::findPool).distinct().toList();
            Set<RepositoryName> changedNames = new HashSet<>();
            int failureCount = 0;
            for (int index = 0; index < pools.size(); index++) {
                System.err.printf("[%d/%d] checking pool %s%n", index + 1, pools.size(), pools.get(index));
                try {
                    salvager.salvagePool(pools.get(index), new ProgressPrinter(), repository -> {
                        changedNames.add(repository.name());
                        printChanges(repository);
                    });
                } catch (RuntimeException e) {
                    System.out.printf("pool %s: not salvaged: %s%n", pools.get(index), e);
                    failureCount++;
                }
            }
            System.out.printf(
                    "Pools checked: %d. Repositories changed: %d. Failures: %d.%n",
                    pools.size(), changedNames.size(), failureCount);
            if (failureCount > 0) {
                throw new CommandException("the salvage is incomplete; repeat it with 'packtable cluster salvage'");
            }
            return 0;
        }
    }

    private static TableRepositoryStore openStore(FrontendSettings settings, TableClient client) throws IOException {
        StoreOptions defaults = StoreOptions.createDefault(Files.createDirectories(settings.scratchDir()));
        StoreOptions options = new StoreOptions(
                defaults.scratchDirectory(),
                defaults.cacheBytes(),
                defaults.maxPackBytes(),
                /* isMaintenanceAutomatic= */ false,
                settings.gracePeriod().orElse(defaults.gracePeriod()),
                defaults.sweepInterval());
        return new TableRepositoryStore(ClusterTables.getTables(client), options, new SimpleMeterRegistry());
    }

    private static void printChanges(SalvagedRepository repository) {
        for (SalvagedRepository.Loss loss : repository.losses()) {
            String description = switch (loss) {
                case NAME -> "had lost its name, or its deletion was lost; restored as a private repository";
                case REF_SNAPSHOT -> "refs rebuilt from the ref log; those that it inherited as a fork may be gone";
                case REF_LOG -> "records of the ref log are lost";
            };
            System.out.println(repository.name() + ": " + description);
        }
        for (RefCommand update : repository.refUpdates()) {
            System.out.printf(
                    "%s: %s %s (was %s)%n",
                    repository.name(),
                    new String(update.name().getBytes(ISO_8859_1), UTF_8),
                    update.isDelete()
                            ? "deleted"
                            : "moved back to " + update.newId().name(),
                    update.oldId().name());
        }
    }
}
