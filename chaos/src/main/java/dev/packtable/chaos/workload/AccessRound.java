package dev.packtable.chaos.workload;

import static dev.packtable.chaos.record.Invariant.CALLBACK_FAILS_CLOSED;
import static dev.packtable.chaos.record.Invariant.GRANTS_ENFORCED;
import static dev.packtable.chaos.record.Invariant.REF_RESTRICTIONS_ENFORCED;
import static dev.packtable.chaos.record.RefChange.ZERO_ID;
import static dev.packtable.chaos.workload.WorkloadState.MAIN;

import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.workload.RecordingClient.Listing;
import dev.packtable.testkit.process.Timing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Creates a public repository, and then makes it private, with a hidden and a protected ref. From the acknowledgement on,
 * every front end must enforce those settings. A round ends early if a fault interrupts its set-up. Not thread-safe.
 */
final class AccessRound {
    private static final String HIDDEN = RefChange.HIDDEN_BRANCH;
    static final String PROTECTED = "refs/heads/protected";
    private static final Map<String, Object> RESTRICTIONS = Map.of(
            "public", false, "hidden_ref_prefixes", List.of(HIDDEN), "protected_ref_prefixes", List.of(PROTECTED));

    /** Spreads a round over several seconds, so that most faults start after its set-up. */
    private static final Duration THINK_TIME = Duration.ofMillis(100);

    private final List<RecordingClient> clients;
    private final AccessTokens tokens;
    private final RandomGenerator random;
    private final String name;
    private final GeneratedCommit root;
    private final List<Consumer<RecordingClient>> requests = new ArrayList<>();

    AccessRound(List<RecordingClient> clients, AccessTokens tokens, RandomGenerator random) {
        this.clients = clients;
        this.tokens = tokens;
        this.random = random;
        name = createName(AccessTokens.SCOPE_PREFIX);
        root = new GeneratedCommit(GeneratedCommit.NONE, random);
    }

    /** {@code client} reads right before and after the change of settings, which exposes a cache of the old ones. */
    void runRound(RecordingClient client) {
        if (createPublicRepository(client)
                && client.withToken(tokens.outsider())
                        .listRefs(name, Listing.LS_REFS)
                        .hasSucceeded()
                && selectClient().updateSettings(name, RESTRICTIONS).hasSucceeded()) {
            client.withToken(tokens.outsider())
                    .withExpectation(Expectation.expectDenial(GRANTS_ENFORCED, "HTTP 404"))
                    .listRefs(name, Listing.LS_REFS);
            addGrantChecks();
            addRefRestrictionChecks();
            addRefLimitChecks();
            addCallbackChecks();
            requests.add(other -> other.withToken(tokens.writer()).sendPush(name, createPush(MAIN, root.id)));
            requests.add(this::forkAndDetach);
            Collections.shuffle(requests, random);
            for (Consumer<RecordingClient> request : requests) {
                request.accept(selectClient());
                Timing.sleep(THINK_TIME);
            }
        }
        // The listing shows any effect of a denied request. If it fails, the repository is left for the audit.
        if (client.listRefs(name, Listing.REST).hasSucceeded()) {
            client.deleteRepository(name);
        }
    }

    private boolean createPublicRepository(RecordingClient client) {
        RecordingClient writer = client.withToken(tokens.writer());
        return client.createRepository(name).hasSucceeded()
                && client.updateSettings(name, Map.of("public", true)).hasSucceeded()
                && Stream.of(MAIN, HIDDEN, PROTECTED)
                        .map(refName -> Push.ofCommits(refName, ZERO_ID, root, GeneratedCommit.NONE))
                        .allMatch(push -> writer.sendPush(name, push).hasSucceeded());
    }

    private void addGrantChecks() {
        Expectation forbidden = Expectation.expectDenial(GRANTS_ENFORCED, "HTTP 403");
        Expectation notFound = Expectation.expectDenial(GRANTS_ENFORCED, "HTTP 404");
        addCreationChecks(tokens.reader(), forbidden, "refs/heads/reader");
        addCreationChecks(tokens.outsider(), forbidden, "refs/heads/outsider");
        addCheck(tokens.writer(), forbidden, client -> client.updateSettings(name, Map.of("public", true)));
        addCheck(tokens.writer(), forbidden, client -> client.deleteRepository(name));
        addCheck(tokens.outsider(), notFound, client -> client.listRefs(name, Listing.REST));
        addCheck(tokens.outsider(), notFound, client -> client.cloneRepository(name, Map.of(MAIN, root.id)));
        addCheck(
                tokens.outsider(),
                notFound,
                client -> client.readFile(name, root, root.tree.listFiles().firstEntry()));
        addCheck(
                tokens.outsider(),
                notFound,
                client -> client.forkRepository(name, createName(AccessTokens.OUTSIDER_PREFIX)));
        addCheck(
                tokens.expired(),
                Expectation.expectDenial(GRANTS_ENFORCED, "HTTP 401"),
                client -> client.listRefs(name, Listing.LS_REFS));
    }

    private void addRefRestrictionChecks() {
        Expectation visibleRefs = Expectation.expectRefs(REF_RESTRICTIONS_ENFORCED, Set.of(MAIN, PROTECTED));
        Expectation denial = Expectation.expectDenial(REF_RESTRICTIONS_ENFORCED, "hidden or protected ref");
        for (Listing listing : Listing.values()) {
            requests.add(client -> {
                // An admin's listing comes first, because the front end caches it.
                client.listRefs(name, listing);
                client.withToken(tokens.writer()).withExpectation(visibleRefs).listRefs(name, listing);
            });
        }
        addCheck(tokens.reader(), visibleRefs, client -> client.readRefLog(name));
        for (String refName : List.of(HIDDEN, PROTECTED)) {
            addCreationChecks(tokens.writer(), denial, refName + "-new");
            addCheck(tokens.writer(), denial, client -> client.sendPush(name, createPush(refName, root.id)));
            addCheck(tokens.writer(), denial, client -> client.sendPush(name, Push.ofDeletion(refName, root.id)));
        }
    }

    private void addRefLimitChecks() {
        Expectation denial = Expectation.expectDenial(GRANTS_ENFORCED, "refs do not include|permission on the ref");
        Expectation forbidden = Expectation.expectDenial(GRANTS_ENFORCED, "HTTP 403");
        addCreationChecks(tokens.limited(), denial, PROTECTED + "-limited");
        addCheck(tokens.limited(), denial, client -> client.sendPush(name, createPush(HIDDEN, root.id)));
        addCheck(tokens.limited(), denial, client -> client.sendPush(name, Push.ofDeletion(HIDDEN, root.id)));
        addCheck(tokens.limited(), forbidden, client -> client.updateSettings(name, Map.of("default_branch", "other")));
        addCheck(tokens.limited(), forbidden, client -> client.deleteRepository(name));
        addCheck(
                tokens.limited(),
                Expectation.expectRefs(GRANTS_ENFORCED, Set.of(MAIN, PROTECTED)),
                client -> client.listRefs(name, Listing.RECEIVE_PACK));
        requests.add(client -> client.withToken(tokens.limited()).sendPush(name, createPush(PROTECTED, root.id)));
    }

    /** Uses one kind of rejection per round, because {@code NO_ANSWER} takes 10 s. */
    private void addCallbackChecks() {
        var rejection = ClientRound.selectElement(List.of(PreReceiveServer.Rejection.values()), random);
        String error =
                "pre-receive callback " + (rejection == PreReceiveServer.Rejection.DECLINED ? "declined" : "failed");
        addCreationChecks(
                tokens.writer(), Expectation.expectDenial(CALLBACK_FAILS_CLOSED, error), rejection.getRefName());
    }

    /** The fork must lack the hidden ref, and the settings must move to the new pool. */
    private void forkAndDetach(RecordingClient client) {
        String forkName = createName(AccessTokens.SCOPE_PREFIX);
        client.forkRepository(name, forkName);
        if (client.listRefs(forkName, Listing.LS_REFS).hasSucceeded()) {
            client.runMaintenance(name, List.of("detach"), _ -> {});
            client.deleteRepository(forkName);
        }
    }

    /** Tries to create {@code refName} through Git and through REST. */
    private void addCreationChecks(String token, Expectation expectation, String refName) {
        List<RefChange> changes = List.of(new RefChange(refName, ZERO_ID, root.id));
        addCheck(token, expectation, client -> client.sendPush(name, createPush(refName, ZERO_ID)));
        addCheck(token, expectation, client -> client.updateRefs(name, changes, name));
    }

    private void addCheck(String token, Expectation expectation, Consumer<RecordingClient> request) {
        requests.add(client -> request.accept(client.withToken(token).withExpectation(expectation)));
    }

    private Push createPush(String refName, String oldId) {
        return Push.ofCommits(refName, oldId, new GeneratedCommit(root, random), root);
    }

    private String createName(String prefix) {
        return prefix + HexFormat.of().toHexDigits(random.nextLong());
    }

    private RecordingClient selectClient() {
        return ClientRound.selectElement(clients, random);
    }
}
