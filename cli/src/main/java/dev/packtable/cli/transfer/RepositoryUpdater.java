package dev.packtable.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.GitTransport;
import dev.packtable.cli.client.RequestException;
import dev.packtable.cli.client.TransferRecord;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.Json;
import dev.packtable.frontend.request.Problem;
import dev.packtable.store.ObjectFormat;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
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
    String updateRepository(SourceRepository source, String liveId, ObjectFormat liveFormat)
            throws IOException, InterruptedException {
        for (int attempt = 1; ; attempt++) {
            try {
                return attemptUpdate(source, liveId, liveFormat, /* isRetry= */ attempt > 1);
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
    private String attemptUpdate(SourceRepository source, String liveId, ObjectFormat liveFormat, boolean isRetry)
            throws IOException, InterruptedException {
        ApiClient restrictedApi = api.restrictToRepository(liveId);
        GitTransport target = new GitTransport(restrictedApi, source.name(), liveFormat);
        // In this order, the source is at least as new as whatever the record and the live state came from.
        TransferRecord<Provenance> record = Provenance.read(api, source.name());
        cancelWriteInFlight(record, source, liveId, isRetry);
        Map<String, String> liveRefs = target.listRefs();
        JsonNode live = restrictedApi.getRepository(source.name());
        SourceRepository.Content content = source.reader().run();
        if (ApiClient.getObjectFormat(content.description()) != liveFormat) {
            throw new CommandException("the repository of its name has the object format " + liveFormat.getName()
                    + ", and was left unchanged; rename or delete that one");
        }
        Map<String, String> refs = content.selectRefs();
        boolean hasEqualRefs = liveRefs.equals(refs);
        if (hasEqualRefs && policy == ConflictPolicy.FAIL) {
            return "already imported";
        } else if (source.id() != null && !source.id().equals(liveId)) {
            throw new CommandException("another repository has its name, and was left unchanged");
        } else if (policy == ConflictPolicy.FAIL) {
            throw new CommandException("it already exists with different refs, and was left unchanged; see --update");
        }
        Provenance previous = findProvenance(record, source, liveId, liveRefs)
                .filter(found -> !found.isUnfinishedAdoption() || found.hasRefs(liveRefs))
                .orElse(null);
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
        // If the record accepted refs that --overwrite or --adopt is about to discard, a plain update could discard
        // them too.
        boolean hasImportedRefs = previous != null && previous.hasRefs(liveRefs);
        if (!changes.isEmpty()) {
            if (previous != null) {
                record.writeValue(previous.withRefs(Collections.nCopies(2, hasImportedRefs ? liveRefs : refs))
                        .withUpdateCount(updateCount));
            }
            record.addFence(restrictedApi).updateRepository(source.name(), changes);
        }
        Provenance next = source.createProvenance(liveId, content).withUpdateCount(updateCount);
        Provenance inFlight = previous == null ? next : next.markPublished();
        try {
            Provenance.copyBeforeReplacement(api, record, liveId);
            if (!hasEqualRefs) {
                MirrorPush mirrorPush = new MirrorPush(
                        content.git(),
                        target,
                        selectPartRefPrefix(changes, live),
                        () -> record.addFence(restrictedApi),
                        push -> record.writeValue(inFlight.withRefs(
                                hasImportedRefs ? List.of(push.oldRefs(), push.newRefs()) : List.of(refs, refs))));
                source.printWarnings(pushRefs(mirrorPush, liveRefs, refs, record));
            }
            record.writeValue(next.markPublished());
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

    /**
     * Stops the write of an earlier update, which can be delayed for any time. Afterwards it has either taken effect or never will.
     * A push compares only the refs that it changes, so it could otherwise succeed after this update has ended.
     */
    private void cancelWriteInFlight(
            TransferRecord<Provenance> record, SourceRepository source, String liveId, boolean isRetry)
            throws IOException, InterruptedException {
        Provenance earlier = record.findValue()
                .filter(found -> found.hasWriteInFlight()
                        && (policy == ConflictPolicy.ADOPT || found.linksSourceTo(source, liveId)))
                .orElse(null);
        if (earlier == null || policy == ConflictPolicy.FAIL) {
            return;
        }
        if (isRetry) {
            // Otherwise two updates would cancel each other in turn.
            throw new CommandException("another update is changing it");
        }
        record.writeValue(earlier.withUpdateCount(earlier.updateCount() + 1));
        api.restrictToRepository(liveId).updateRepository(source.name(), Map.of());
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

    private static List<String> pushRefs(
            MirrorPush push,
            Map<String, String> oldRefs,
            Map<String, String> newRefs,
            TransferRecord<Provenance> record)
            throws IOException, InterruptedException {
        try {
            return push.pushRefs(oldRefs, newRefs);
        } catch (CommandException e) {
            // Git's protocol has no status that distinguishes a cancelled push.
            record.requireUnchanged();
            throw e;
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

    synchronized Collection<Provenance> listAllProvenance() throws IOException, InterruptedException {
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
