package dev.packtable.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.GitTransport;
import dev.packtable.cli.client.TransferRecord;
import dev.packtable.cli.support.CommandException;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Updates live repositories from their sources, as a compare-and-swap against their {@link Provenance}. Thread-safe. */
final class RepositoryUpdater {
    private static final String DEFAULT_BRANCH = "default_branch";

    private final ApiClient api;
    private final ConflictPolicy policy;
    private @Nullable Collection<Provenance> allProvenance;

    RepositoryUpdater(ApiClient api, ConflictPolicy policy) {
        this.api = api;
        this.policy = policy;
    }

    /** Compares {@code source} with {@code live}, the repository of its name, and applies the policy. Returns a summary. */
    String updateRepository(SourceRepository source, JsonNode live) throws IOException, InterruptedException {
        String liveId = ApiClient.getId(live);
        SourceRepository.Content content = source.reader().run();
        ApiClient restrictedApi = api.restrictToRepository(liveId);
        GitTransport target = new GitTransport(restrictedApi, source.name());
        TransferRecord<Provenance> record = Provenance.read(api, source.name());
        Map<String, String> refs = content.selectRefs();
        Map<String, String> liveRefs = target.listRefs();
        boolean hasEqualRefs = liveRefs.equals(refs);
        if (hasEqualRefs && policy == ConflictPolicy.FAIL) {
            return "already imported";
        } else if (source.id() != null && !source.id().equals(liveId)) {
            throw new CommandException("another repository has its name, and was left unchanged");
        } else if (policy == ConflictPolicy.FAIL) {
            throw new CommandException("it already exists with different refs, and was left unchanged; see --update");
        }
        Provenance previous = findProvenance(record, source, liveId).orElse(null);
        if (previous == null && policy != ConflictPolicy.ADOPT) {
            throw new CommandException("the repository of its name has no record of an import from " + source.origin()
                    + ", and was left unchanged; --adopt replaces its refs");
        }
        JsonNode previousSettings = MissingNode.getInstance();
        if (previous != null && policy != ConflictPolicy.OVERWRITE) {
            // A push after the listing makes the ref's own compare-and-swap fail, or is left alone.
            if (!hasEqualRefs && !previous.hasRefs(liveRefs)) {
                throw new CommandException(
                        "it has taken pushes other than imports, and was left unchanged; --overwrite discards them");
            }
            previousSettings = previous.settings();
        }
        Map<String, Object> changes = listSettingChanges(previousSettings, content.description(), live);
        if (previous == null
                && !hasEqualRefs
                && !content.description().path("public").asBoolean()) {
            // Nobody has decided to publish what the source holds.
            changes.put("public", false);
        }
        if (!changes.isEmpty()) {
            restrictedApi.updateRepository(source.name(), changes);
        }
        Provenance next = source.createProvenance(liveId, content).markPublished();
        if (!hasEqualRefs) {
            source.printWarnings(new MirrorPush(
                            content.git(),
                            target,
                            push -> record.writeValue(next.withRefs(List.of(push.oldRefs(), push.newRefs()))))
                    .pushRefs(liveRefs, refs));
        }
        record.writeValue(next);
        if (!hasEqualRefs) {
            return "updated to " + refs.size() + " refs";
        }
        return changes.isEmpty() ? "already imported" : "updated " + String.join(", ", changes.keySet());
    }

    private Optional<Provenance> findProvenance(
            TransferRecord<Provenance> record, SourceRepository source, String liveId)
            throws IOException, InterruptedException {
        if (record.findValue()
                .filter(found -> found.repositoryId().equals(liveId))
                .isPresent()) {
            return record.findValue().filter(found -> found.linksSourceTo(source, liveId));
        }
        // After a rename in both the manifest and the cluster, the record is under the old name.
        return listAllProvenance().stream()
                .filter(found -> found.linksSourceTo(source, liveId))
                .findAny();
    }

    private synchronized Collection<Provenance> listAllProvenance() throws IOException, InterruptedException {
        if (allProvenance == null) {
            allProvenance = TransferRecord.readAll(api, Provenance.class, Provenance.KEY_PREFIX)
                    .values();
        }
        return allProvenance;
    }

    /**
     * An update applies only what has changed in the source since {@code previous}, so it reverts no change that was made in
     * the cluster. It never widens access.
     */
    private static Map<String, Object> listSettingChanges(JsonNode previous, JsonNode source, JsonNode live) {
        Map<String, Object> changes = new TreeMap<>();
        JsonNode branch = source.required(DEFAULT_BRANCH);
        if (!branch.equals(live.required(DEFAULT_BRANCH)) && !branch.equals(previous.path(DEFAULT_BRANCH))) {
            if (previous.has(DEFAULT_BRANCH) && !previous.get(DEFAULT_BRANCH).equals(live.get(DEFAULT_BRANCH))) {
                throw new CommandException(
                        "its default branch has changed in both the source and the cluster, and it was"
                                + " left unchanged; --overwrite follows the source");
            }
            changes.put(DEFAULT_BRANCH, branch);
        }
        if (live.required("public").asBoolean()
                && previous.path("public").asBoolean(true)
                && !source.path("public").asBoolean(true)) {
            changes.put("public", false);
        }
        for (String key : List.of("hidden_ref_prefixes", "protected_ref_prefixes")) {
            List<JsonNode> knownPrefixes = Stream.concat(
                            live.required(key).valueStream(), previous.path(key).valueStream())
                    .toList();
            List<JsonNode> newPrefixes = source.required(key)
                    .valueStream()
                    .filter(prefix -> !knownPrefixes.contains(prefix))
                    .toList();
            if (!newPrefixes.isEmpty()) {
                changes.put(
                        key,
                        Stream.concat(live.get(key).valueStream(), newPrefixes.stream())
                                .toList());
            }
        }
        return changes;
    }
}
