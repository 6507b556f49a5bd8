package dev.packtable.cli.launcher;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a node does. */
public enum Role {
    STORAGE,
    FRONTEND;

    /** Returns the role's subcommand, which is also its name in {@code cluster.json} and the prefix of node IDs. */
    @JsonValue
    public String getCommandName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
