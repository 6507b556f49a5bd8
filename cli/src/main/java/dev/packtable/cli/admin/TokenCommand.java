package dev.packtable.cli.admin;

import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.access.RefPatterns;
import dev.packtable.frontend.access.Scope;
import dev.packtable.frontend.access.TokenSigner;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code packtable token}. */
@Command(name = "token", description = "Create access tokens.")
public final class TokenCommand {
    @Command(name = "create", description = "Print a signed, expiring token. Contacts no node.")
    void createToken(
            @ArgGroup(multiplicity = "1") ClusterOptions cluster,
            @Option(
                            names = "--subject",
                            required = true,
                            paramLabel = "NAME",
                            description = "The user or service that holds the token.")
                    String subject,
            @Option(
                            names = "--repository",
                            required = true,
                            paramLabel = "PATTERN",
                            description = "OWNER/NAME, OWNER/*, * or id:ID. Repeatable.")
                    List<String> repositories,
            @Option(
                            names = "--permission",
                            defaultValue = "read",
                            paramLabel = "read|write|admin",
                            description = "Default: ${DEFAULT-VALUE}.")
                    Permission permission,
            @Option(
                            names = "--ref",
                            paramLabel = "PATTERN",
                            description = "Change only this ref, or those below PREFIX/*. Repeatable.")
                    @Nullable
                    List<String> refs,
            @Option(
                            names = "--read-repository",
                            paramLabel = "PATTERN",
                            description = "Also read these repositories, such as the parent of a fork. Repeatable.")
                    @Nullable
                    List<String> readRepositories,
            @Option(
                            names = "--lifetime",
                            defaultValue = "1h",
                            paramLabel = "DURATION",
                            description = "Default: ${DEFAULT-VALUE}.")
                    Duration lifetime)
            throws IOException {
        TokenSigner signer =
                new TokenSigner(cluster.readSettings().tokenSigningKeyFile().value());
        List<Scope> scopes = new ArrayList<>();
        scopes.add(new Scope(permission, repositories, RefPatterns.parseOptional(refs)));
        if (readRepositories != null) {
            scopes.add(new Scope(Permission.READ, readRepositories, RefPatterns.UNLIMITED));
        }
        System.out.println(signer.createToken(new Grant(subject, scopes), lifetime));
    }
}
