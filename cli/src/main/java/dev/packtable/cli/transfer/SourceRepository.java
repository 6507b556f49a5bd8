package dev.packtable.cli.transfer;

import static org.eclipse.jgit.lib.Constants.R_STASH;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.packtable.cli.client.Git;
import dev.packtable.store.RepositoryName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/**
 * A repository to import or restore.
 *
 * @param origin identifies the source across runs: its canonical path, unless it has an ID
 * @param id its immutable ID, if it comes from packtable
 * @param reader reads it when its transfer starts, and throws if it cannot be imported
 */
public record SourceRepository(
        RepositoryName name, String origin, @Nullable String id, Jobs.Job<Content> reader) {
    Provenance createProvenance(String repositoryId, Content content) {
        return new Provenance(
                origin,
                repositoryId,
                /* published= */ false,
                List.of(Provenance.computeDigest(content.selectRefs())),
                content.copySettings(),
                /* updateCount= */ 0);
    }

    void printWarnings(List<String> warnings) {
        warnings.forEach(warning -> System.out.println(name + ": " + warning));
    }

    /**
     * What a repository holds.
     *
     * @param git has the objects that {@code refs} reach, and possibly others
     * @param refs object IDs by ref name
     * @param description has the settings, under the names that the REST API gives them
     */
    public record Content(Git git, Map<String, String> refs, JsonNode description) {
        /** Like stock git, the server accepts no ref directly under refs/. */
        Map<String, String> selectRefs() {
            Map<String, String> selectedRefs = new HashMap<>(refs);
            selectedRefs.remove(R_STASH);
            return selectedRefs;
        }

        ObjectNode copySettings() {
            ObjectNode settings = description
                    .<ObjectNode>deepCopy()
                    .retain(
                            "public",
                            "allow_force_push",
                            "hidden_ref_prefixes",
                            "protected_ref_prefixes",
                            "max_size_bytes",
                            "retention_seconds");
            DefaultBranch.parse(description).toFields().forEach(settings::put);
            if (description.path("has_unconfirmed_settings").asBoolean()) {
                // A recovery may have removed prefixes, and only a recovery can set that mark.
                settings.withArrayProperty("hidden_ref_prefixes").add(Constants.R_REFS);
            }
            return settings;
        }
    }
}
