package dev.packtable.frontend.api;

import static java.util.Objects.requireNonNullElse;
import static org.eclipse.jgit.lib.Constants.R_HEADS;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.frontend.request.Json;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.Lifetime;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The body of a request that creates or updates a repository. An absent field keeps its value. */
record RepositoryChange(
        @Nullable String id,
        @Nullable String name,
        @Nullable String forkOf,
        @Nullable String objectFormat,
        @Nullable String defaultBranch,
        @Nullable String defaultBranchBase64,
        @JsonProperty("public") @Nullable Boolean isPublic,
        @Nullable Boolean allowForcePush,
        @Nullable List<String> hiddenRefPrefixes,
        @Nullable List<String> protectedRefPrefixes,
        @Nullable JsonNode maxSizeBytes,
        @Nullable JsonNode retentionSeconds,
        @Nullable JsonNode expiresAt,
        @Nullable Boolean confirmSettings) {
    private static final int MAX_BRANCH_LENGTH = 1_000;
    private static final int MAX_PREFIX_COUNT = 100;
    private static final int MAX_PREFIX_LENGTH = 255;
    private static final Instant MAX_EXPIRY = Instant.parse("9999-12-31T23:59:59.999Z");

    RepositorySettings applyTo(RepositorySettings settings) {
        return new RepositorySettings(
                name == null ? settings.name() : new RepositoryName(name),
                defaultBranch == null && defaultBranchBase64 == null
                        ? settings.chosenDefaultBranch()
                        : parseDefaultBranch(),
                requireNonNullElse(isPublic, settings.isPublic()),
                requireNonNullElse(allowForcePush, settings.allowForcePush()),
                hiddenRefPrefixes == null ? settings.hiddenRefPrefixes() : parsePrefixes(hiddenRefPrefixes),
                protectedRefPrefixes == null ? settings.protectedRefPrefixes() : parsePrefixes(protectedRefPrefixes),
                maxSizeBytes == null ? settings.maxSizeBytes() : parseLimit(maxSizeBytes),
                settings.isUnconfirmed() && !requireNonNullElse(confirmSettings, false),
                new Lifetime(
                        retentionSeconds == null
                                ? settings.lifetime().retentionPeriod()
                                : parseRetention(retentionSeconds),
                        expiresAt == null ? settings.lifetime().expiresAt() : parseExpiry(expiresAt)));
    }

    Optional<ObjectFormat> findObjectFormat() {
        return Optional.ofNullable(objectFormat)
                .map(name -> ObjectFormat.findByName(name)
                        .orElseThrow(() -> new InvalidRequestException("object_format must be sha1 or sha256")));
    }

    private String parseDefaultBranch() {
        String text = Json.requireField(defaultBranch, "default_branch");
        if (defaultBranchBase64 == null) {
            return parseBranch(text);
        }
        // The bytes can name any branch that a push can make the default. The store validates them.
        String branch;
        try {
            branch = new String(Base64.getDecoder().decode(defaultBranchBase64), StandardCharsets.ISO_8859_1);
        } catch (IllegalArgumentException e) {
            throw new InvalidRequestException("default_branch_base64 is not valid Base64", e);
        }
        if (!Latin1Strings.toText(branch).equals(text)) {
            throw new InvalidRequestException("default_branch_base64 and default_branch name different branches");
        }
        return branch;
    }

    private static long parseLimit(JsonNode limit) {
        if (!limit.isNull() && !(limit.isIntegralNumber() && limit.canConvertToLong() && limit.longValue() >= 0)) {
            throw new InvalidRequestException("max_size_bytes must be a positive integer, or null or 0 for no limit");
        }
        return limit.longValue();
    }

    private static @Nullable Duration parseRetention(JsonNode seconds) {
        if (seconds.isNull()) {
            return null;
        }
        long maxSeconds = Lifetime.MAX_RETENTION_PERIOD.toSeconds();
        if (!seconds.isIntegralNumber()
                || !seconds.canConvertToLong()
                || seconds.longValue() < 0
                || seconds.longValue() > maxSeconds) {
            throw new InvalidRequestException(
                    "retention_seconds must be an integer from 0 to " + maxSeconds + ", or null for the default");
        }
        return Duration.ofSeconds(seconds.longValue());
    }

    private static @Nullable Instant parseExpiry(JsonNode time) {
        if (time.isNull()) {
            return null;
        }
        Instant expiry = ApiCall.parseTime("expires_at", time.asText());
        // An earlier time is the zero value of a client's language, which must not delete a repository.
        if (!expiry.isAfter(Instant.EPOCH) || expiry.isAfter(MAX_EXPIRY)) {
            throw new InvalidRequestException(
                    "expires_at must be after " + Instant.EPOCH + " and before the year 10000, or null for never");
        }
        return expiry;
    }

    private static List<String> parsePrefixes(List<String> prefixes) {
        if (prefixes.size() > MAX_PREFIX_COUNT
                || !prefixes.stream()
                        .allMatch(prefix -> prefix.startsWith("refs/") && prefix.length() <= MAX_PREFIX_LENGTH)) {
            throw new InvalidRequestException("a list may have " + MAX_PREFIX_COUNT
                    + " ref prefixes; each starts with refs/ and has at most " + MAX_PREFIX_LENGTH + " characters");
        }
        for (String prefix : prefixes) {
            // A pattern such as refs/heads/release/* would match nothing, and so protect nothing.
            if (!org.eclipse.jgit.lib.Repository.isValidRefName(prefix + "x")) {
                throw new InvalidRequestException(
                        "no ref name can start with '" + prefix + "'; a prefix has no wildcards");
            }
        }
        return prefixes.stream().map(Latin1Strings::fromText).toList();
    }

    private static String parseBranch(String branch) {
        if (branch.length() > MAX_BRANCH_LENGTH
                || branch.startsWith(R_HEADS)
                || !org.eclipse.jgit.lib.Repository.isValidRefName(R_HEADS + branch)) {
            throw new InvalidRequestException("default_branch must be a valid branch name of at most "
                    + MAX_BRANCH_LENGTH + " characters, without " + R_HEADS);
        }
        return Latin1Strings.fromText(branch);
    }
}
