package dev.packtable.store.simulation;

import dev.packtable.store.Lifetime;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Replaces the settings for which it has a value. */
record SettingsChange(
        @Nullable RepositoryName name,
        @Nullable String defaultBranch,
        @Nullable Boolean isPublic,
        @Nullable Boolean allowForcePush,
        @Nullable List<String> hiddenRefPrefixes,
        @Nullable List<String> protectedRefPrefixes,
        @Nullable Long maxSizeBytes,
        @Nullable Lifetime lifetime)
        implements UnaryOperator<RepositorySettings> {
    static SettingsChange createRandom(SeededRandom random, @Nullable RepositoryName newName) {
        return new SettingsChange(
                newName,
                random.nextBoolean(0.15) ? random.selectOne(List.of("main", "a", "b")) : null,
                random.nextBoolean(0.8) ? random.nextBoolean() : null,
                random.nextBoolean(0.8) ? random.nextBoolean(0.6) : null,
                random.nextBoolean()
                        ? random.selectSubset(List.of("refs/heads/hidden", "refs/pull/", "refs/tags/v"), 0.5)
                        : null,
                random.nextBoolean(0.2) ? random.selectSubset(List.of("refs/heads/main", "refs/heads/a/"), 0.5) : null,
                random.nextBoolean(0.1) ? random.nextLong(5000, 30_000) : 0,
                null);
    }

    static SettingsChange ofDefaultBranch(String defaultBranch) {
        return new SettingsChange(null, defaultBranch, null, null, null, null, null, null);
    }

    static SettingsChange ofName(RepositoryName name) {
        return new SettingsChange(name, null, null, null, null, null, null, null);
    }

    static SettingsChange ofLifetime(RepositoryName name, Lifetime lifetime) {
        return new SettingsChange(name, null, null, null, null, null, null, lifetime);
    }

    @Override
    public RepositorySettings apply(RepositorySettings settings) {
        return new RepositorySettings(
                        Objects.requireNonNullElse(name, settings.name()),
                        defaultBranch == null ? settings.chosenDefaultBranch() : defaultBranch,
                        Objects.requireNonNullElse(isPublic, settings.isPublic()),
                        Objects.requireNonNullElse(allowForcePush, settings.allowForcePush()),
                        Objects.requireNonNullElse(hiddenRefPrefixes, settings.hiddenRefPrefixes()),
                        Objects.requireNonNullElse(protectedRefPrefixes, settings.protectedRefPrefixes()),
                        Objects.requireNonNullElse(maxSizeBytes, settings.maxSizeBytes()))
                .withLifetime(Objects.requireNonNullElse(lifetime, settings.lifetime()));
    }
}
