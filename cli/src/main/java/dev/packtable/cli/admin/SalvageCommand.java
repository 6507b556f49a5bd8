package dev.packtable.cli.admin;

import dev.packtable.cluster.TableClient;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code packtable cluster salvage}. */
@Command(name = "salvage", description = "Move back or delete every ref whose history is lost in part.")
final class SalvageCommand implements Callable<Integer> {
    @ArgGroup(multiplicity = "1")
    private ClusterOptions cluster;

    @Parameters(paramLabel = "OWNER/NAME", description = "Salvage the pools of these repositories. Default: all pools.")
    private List<RepositoryName> requestedNames = new ArrayList<>();

    @Mixin
    private SalvageOptions salvage;

    @Override
    public Integer call() throws IOException {
        salvage.requireConsent("salvage removes every commit that reaches a lost object");
        try (TableClient client = cluster.connectClient()) {
            salvage.salvagePools(cluster.readSettings(), client, requestedNames);
        }
        return 0;
    }
}
