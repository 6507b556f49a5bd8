package dev.packtable.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.packtable.cli.client.Git;
import dev.packtable.store.RepositoryName;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A repository to import or restore.
 *
 * @param id its immutable ID, if it comes from packtable
 * @param reader reads it when its transfer starts, and throws if it cannot be imported
 */
public record SourceRepository(
        RepositoryName name, @Nullable String id, Jobs.Job<Content> reader) {
    /**
     * What a repository holds.
     *
     * @param git has the objects that {@code refs} reach, and possibly others
     * @param refs object IDs by ref name
     * @param description has the settings, under the names that the REST API gives them
     */
    public record Content(Git git, Map<String, String> refs, JsonNode description) {
        ObjectNode copySettings() {
            return description
                    .<ObjectNode>deepCopy()
                    .retain(
                            "default_branch",
                            "public",
                            "allow_force_push",
                            "hidden_ref_prefixes",
                            "protected_ref_prefixes",
                            "max_size_bytes");
        }
    }
}
