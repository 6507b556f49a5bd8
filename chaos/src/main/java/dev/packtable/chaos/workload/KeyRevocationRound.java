package dev.packtable.chaos.workload;

import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import dev.packtable.testkit.cluster.RestClient;
import dev.packtable.testkit.cluster.SshIdentity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;

/** Registers an SSH key and clones with it. Once another front end has deleted the key, the same clone must fail. */
record KeyRevocationRound(WorkloadState state, List<RecordingClient> clients, Path keyDirectory) {
    private static final Expectation DENIAL =
            Expectation.expectDenial(Invariant.GRANTS_ENFORCED, "Permission denied|the SSH key is not registered");

    void runRound(RecordingClient client, RandomGenerator random) throws IOException {
        SshIdentity identity =
                SshIdentity.generateKey(keyDirectory.resolve(HexFormat.of().toHexDigits(random.nextLong())));
        RecordingClient admin = ClientRound.selectElement(clients, random);
        Response registration = admin.recordCall(
                "rest",
                new Request.Assertion(Invariant.FAILURES_ARE_REFUSALS, "an SSH key can be registered"),
                () -> Response.of(Outcome.OK, identity.registerKey(admin.getEndpoint())));
        if (!registration.hasSucceeded()) {
            return;
        }
        cloneRepository(client, identity);
        Response deletion = admin.recordRest(
                new Request.Assertion(Invariant.FAILURES_ARE_REFUSALS, "a registered SSH key can be deleted"),
                () -> new RestClient(admin.getEndpoint())
                        .sendRequest("DELETE", SshIdentity.API_PATH + "/" + registration.detail(), null));
        if (deletion.hasSucceeded()) {
            cloneRepository(client.withExpectation(DENIAL), identity);
        }
    }

    private void cloneRepository(RecordingClient client, SshIdentity identity) throws IOException {
        try (StockGitClient git =
                new StockGitClient(client, state, WorkloadState.PERMANENT_NAMES.getFirst(), 2, identity)) {
            git.cloneRepository(CloneFilter.NONE);
        }
    }
}
