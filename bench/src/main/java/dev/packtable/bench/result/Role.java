package dev.packtable.bench.result;

import java.util.Locale;

/** What a measured process does. */
public enum Role {
    FRONTEND,
    STORAGE,
    DRIVER,
    AGENT;

    public boolean isServer() {
        return this == FRONTEND || this == STORAGE;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
