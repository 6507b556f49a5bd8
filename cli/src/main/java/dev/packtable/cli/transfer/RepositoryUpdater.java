package dev.packtable.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.GitTransport;
import dev.packtable.cli.client.RequestException;
import dev.packtable.cli.client.TransferRecord;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.Json;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.frontend.request.Problem;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/** Updates live repositories from their sources, as a compare-and-swap against their {@link Provenance}. Thread-safe. */
final class RepositoryUpdater {
    private static final int MAX_ATTEMPT_COUNT = 3;

    private final ApiClient api;
    private final ConflictPolicy policy;
    private @Nullable Collection<Provenance> allProvenance;

    RepositoryUpdater(ApiClient api, ConflictPolicy policy) {
        this.api = api;
        this.policy = policy;
    }

    /** Compares {@code source} with the repository of its name and {@code liveId}, and applies the policy. Returns a summary. */
    String updateRepository(SourceRepository source, String liveId) throws IOException, InterruptedException {
        for (int attempt = 1; ; attempt++) {
            try {
                return attemptUpdate(source, liveId);
            } catch (RequestException e) {
                // A second attempt to overwrite would discard pushes that followed the other update.
                if (!e.isProblem(Problem.CONFLICT)
                        || attempt == MAX_ATTEMPT_COUNT
                        || policy == ConflictPolicy.OVERWRITE) {
                    throw e;
                }
            }
        }
    }

    /** Fails with 409 if another update has written the record meanwhile, since that may have read a later source. */
    private String attemptUpdate(SourceRepository source, String liveId) throws IOException, InterruptedException {
        ApiClient restrictedApi = api.restrictToRepository(liveId);
        GitTransport target = new GitTransport(restrictedApi, source.name());
        // In this order, the source is at least as new as whatever the record and the live state came from.
        TransferRecord<Provenance> record = Provenance.read(api, source.name());
        Map<String, String> liveRefs = target.listRefs();
        JsonNode live = restrictedApi.getRepository(source.name());
        SourceRepository.Content content = source.reader().run();
        Map<String, String> refs = content.selectRefs();
        boolean hasEqualRefs = liveRefs.equals(refs);
        if (hasEqualRefs && policy == ConflictPolicy.FAIL) {
            return "already imported";
        } else if (source.id() != null && !source.id().equals(liveId)) {
            throw new CommandException("another repository has its name, and was left unchanged");
        } else if (policy == ConflictPolicy.FAIL) {
            throw new CommandException("it already exists with different refs, and was left unchanged; see --update");
        }
        Provenance previous = findProvenance(record, source, liveId, liveRefs).orElse(null);
        if (previous == null && policy != ConflictPolicy.ADOPT) {
            throw new CommandException("the repository of its name has no record of an import from " + source.origin()
                    + ", and was left unchanged; --adopt replaces its refs");
        }
        JsonNode previousSettings = MissingNode.getInstance();
        if (previous != null && policy != ConflictPolicy.OVERWRITE) {
            // A push after the listing makes the ref's own compare-and-swap fail, or is left alone.
            if (!hasEqualRefs && !previous.hasRefs(liveRefs)) {
                record.requireUnchanged();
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
        DefaultBranch sourceBranch = DefaultBranch.parse(content.description());
        DefaultBranch branch = changes.containsKey(DefaultBranch.TEXT_FIELD) ? sourceBranch : DefaultBranch.parse(live);
        boolean deletesDefaultBranch = branch.equals(sourceBranch)
                && liveRefs.containsKey(branch.getRefName())
                && !refs.containsKey(branch.getRefName());
        if (deletesDefaultBranch) {
            changes.remove(DefaultBranch.BASE64_FIELD);
            changes.putAll(DefaultBranch.createPlaceholder().toFields());
        } else if (liveRefs.isEmpty() && !hasEqualRefs) {
            // Unless it is set, the default branch of an empty repository follows the first push.
            changes.putAll(branch.toFields());
        }
        long updateCount = previous == null ? 0 : previous.updateCount() + 1;
        if (!changes.isEmpty()) {
            record.requireUnchanged();
            restrictedApi.updateRepository(source.name(), changes);
        }
        Provenance next =
                source.createProvenance(liveId, content).markPublished().withUpdateCount(updateCount);
        try {
            pushAndRecord(
                    source,
                    target,
                    new RefChange(content.git(), liveRefs, refs),
                    record,
                    next,
                    selectPartRefPrefix(changes, live));
        } finally {
            if (deletesDefaultBranch
                    && DefaultBranch.parse(restrictedApi.getRepository(source.name()))
                            .isPlaceholder()) {
                restrictedApi.updateRepository(source.name(), branch.toFields());
            }
        }
        if (!hasEqualRefs) {
            return "updated to " + refs.size() + " refs";
        }
        return changes.isEmpty() ? "already imported" : "updated " + String.join(", ", changes.keySet());
    }

    /** Temporary refs can reach hidden history, so they get a hidden prefix: if possible, one that accepts blobs. */
    private static String selectPartRefPrefix(Map<String, Object> changes, JsonNode live) {
        JsonNode prefixes = Json.MAPPER.valueToTree(
                changes.getOrDefault("hidden_ref_prefixes", live.required("hidden_ref_prefixes")));
        return prefixes.valueStream()
                .map(JsonNode::asText)
                .min(Comparator.comparing(prefix -> prefix.startsWith(Constants.R_HEADS)))
                .orElse(Constants.R_REFS);
    }

    private void pushAndRecord(
            SourceRepository source,
            GitTransport target,
            RefChange change,
            TransferRecord<Provenance> record,
            Provenance next,
            String partRefPrefix)
            throws IOException, InterruptedException {
        if (!change.oldRefs().equals(change.newRefs())) {
            source.printWarnings(new MirrorPush(
                            change.source(),
                            target,
                            partRefPrefix,
                            push -> record.writeValue(next.withRefs(List.of(push.oldRefs(), push.newRefs()))))
                    .pushRefs(change.oldRefs(), change.newRefs()));
        }
        try {
            record.writeValue(next);
        } catch (RequestException e) {
            if (e.isProblem(Problem.CONFLICT)) {
                throwIfPushMayBeLate(target, change);
            }
            throw e;
        }
    }

    /**
     * A push compares only the refs that it changes. It can therefore succeed after a later update, if the source has undone
     * {@code change} in between. A user's push can leave the same refs, so nothing may be reverted.
     */
    private void throwIfPushMayBeLate(GitTransport target, RefChange change) throws IOException, InterruptedException {
        Map<String, String> liveRefs = target.listRefs();
        List<String> suspectNames = change.listChangedNames().stream()
                .filter(name ->
                        Objects.equals(liveRefs.get(name), change.newRefs().get(name)))
                .map(Latin1Strings::toText)
                .toList();
        if (!suspectNames.isEmpty()
                && !Provenance.read(api, target.name())
                        .findValue()
                        .orElseThrow()
                        .hasRefs(liveRefs)) {
            throw new CommandException("its push may have changed " + suspectNames
                    + " after a later update; check these refs in the ref log");
        }
    }

    private Optional<Provenance> findProvenance(
            TransferRecord<Provenance> record, SourceRepository source, String liveId, Map<String, String> liveRefs)
            throws IOException, InterruptedException {
        Optional<Provenance> ofName =
                record.findValue().filter(found -> found.repositoryId().equals(liveId));
        if (ofName.isPresent() && !ofName.get().linksSourceTo(source, liveId)) {
            return Optional.empty();
        } else if (ofName.isPresent() && ofName.get().hasRefs(liveRefs)) {
            return ofName;
        }
        // After a rename in both the manifest and the cluster, the latest record is under a former name.
        return Stream.concat(ofName.stream(), listAllProvenance().stream())
                .filter(found -> found.linksSourceTo(source, liveId))
                .max(Comparator.comparingLong(Provenance::updateCount));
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
        DefaultBranch branch = DefaultBranch.parse(source);
        DefaultBranch liveBranch = DefaultBranch.parse(live);
        // A placeholder remains if an update was killed.
        DefaultBranch previousBranch =
                previous.isMissingNode() || liveBranch.isPlaceholder() ? liveBranch : DefaultBranch.parse(previous);
        if (!branch.equals(liveBranch) && !branch.equals(previousBranch)) {
            if (!previousBranch.equals(liveBranch)) {
                throw new CommandException(
                        "its default branch has changed in both the source and the cluster, and it was"
                                + " left unchanged; --overwrite follows the source");
            }
            changes.putAll(branch.toFields());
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
