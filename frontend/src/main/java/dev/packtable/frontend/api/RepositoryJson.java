package dev.packtable.frontend.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.PoolStatistics;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositorySettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A repository in a response. A listing omits {@code sizeBytes} and {@code pool}, which would cost a read per repository. */
@JsonInclude(JsonInclude.Include.NON_NULL)
record RepositoryJson(
        String id,
        String name,
        String objectFormat,
        String defaultBranch,
        @Nullable String defaultBranchBase64,
        @JsonProperty("public") boolean isPublic,
        boolean allowForcePush,
        List<String> hiddenRefPrefixes,
        List<String> protectedRefPrefixes,
        @JsonInclude @Nullable Long maxSizeBytes,
        @Nullable Long retentionSeconds,
        @Nullable String expiresAt,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasUnconfirmedSettings,
        @Nullable Long sizeBytes,
        @Nullable Object pool) {
    /** The size of a pool depends on its private members, so only an admin of all repositories gets more than its ID. */
    static RepositoryJson from(Repository repository, Grant grant) {
        PoolStatistics pool = repository.getPoolStatistics();
        return create(repository, repository.findSizeBytes(), grant.isClusterAdmin() ? pool : Map.of("id", pool.id()));
    }

    static RepositoryJson fromListed(Repository repository) {
        return create(repository, OptionalLong.empty(), null);
    }

    private static RepositoryJson create(Repository repository, OptionalLong sizeBytes, @Nullable Object pool) {
        RepositorySettings settings = repository.getSettings();
        Duration retention = settings.lifetime().retentionPeriod();
        return new RepositoryJson(
                repository.getId(),
                settings.name().value(),
                repository.getObjectFormat().getName(),
                Latin1Strings.toText(settings.defaultBranch()),
                Latin1Strings.toBase64UnlessUtf8(settings.defaultBranch()),
                settings.isPublic(),
                settings.allowForcePush(),
                settings.hiddenRefPrefixes().stream().map(Latin1Strings::toText).toList(),
                settings.protectedRefPrefixes().stream()
                        .map(Latin1Strings::toText)
                        .toList(),
                settings.maxSizeBytes() == 0 ? null : settings.maxSizeBytes(),
                retention == null ? null : retention.toSeconds(),
                Objects.toString(settings.lifetime().expiresAt(), null),
                settings.isUnconfirmed(),
                sizeBytes.isPresent() ? sizeBytes.getAsLong() : null,
                pool);
    }
}
