package dev.packtable.chaos.workload;

import dev.packtable.testkit.cluster.LocalCluster;
import dev.packtable.testkit.process.Subprocess;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.time.Duration;

/**
 * Scoped tokens for the repositories of an {@link AccessRound}.
 *
 * @param outsider has {@code admin} permission, but only on names that start with {@link #OUTSIDER_PREFIX}
 * @param limited has {@code admin} permission on every repository, but only on {@link AccessRound#PROTECTED}
 * @param expired had {@code admin} permission on every repository
 */
record AccessTokens(String reader, String writer, String outsider, String limited, String expired) {
    static final String SCOPE_PREFIX = "access/";
    static final String OUTSIDER_PREFIX = "outsider/";

    static AccessTokens createTokens(LocalCluster cluster) throws IOException {
        Subprocess command = Subprocess.of(
                cluster.getExecutable(), "token", "create", "--subject=chaos", "--dir", cluster.getDirectory());
        AccessTokens tokens = new AccessTokens(
                createToken(command, "read", SCOPE_PREFIX, "24h"),
                createToken(command, "write", SCOPE_PREFIX, "24h"),
                createToken(command, "admin", OUTSIDER_PREFIX, "24h"),
                command.run("--permission=admin", "--repository=*", "--lifetime=24h", "--ref", AccessRound.PROTECTED)
                        .strip(),
                createToken(command, "admin", "", "1s"));
        Timing.sleep(Duration.ofSeconds(1));
        return tokens;
    }

    private static String createToken(Subprocess command, String permission, String namePrefix, String lifetime)
            throws IOException {
        return command.run("--permission", permission, "--repository", namePrefix + "*", "--lifetime", lifetime)
                .strip();
    }
}
