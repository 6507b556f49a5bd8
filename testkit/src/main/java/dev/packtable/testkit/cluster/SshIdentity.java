package dev.packtable.testkit.cluster;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.packtable.testkit.client.Endpoint;
import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.util.QuotedString;

/** An SSH key that may write to every repository of a local cluster. */
public record SshIdentity(Path privateKeyFile) {
    public static final String API_PATH = "/api/v1/ssh-keys";

    public static SshIdentity generateKey(Path privateKeyFile) throws IOException {
        Subprocess.of("ssh-keygen").run("-q", "-t", "ed25519", "-N", "", "-f", privateKeyFile);
        return new SshIdentity(privateKeyFile);
    }

    /** Returns the key's ID. */
    public String registerKey(Endpoint frontend) throws IOException {
        Map<String, Object> body = Map.ofEntries(
                Map.entry("subject", "test"),
                Map.entry("permission", "write"),
                Map.entry("repositories", List.of("*")),
                Map.entry("public_key", Files.readString(Path.of(privateKeyFile + ".pub"))));
        String response = new RestClient(frontend).sendRequest("POST", API_PATH, body);
        return new ObjectMapper().readTree(response).required("id").asText();
    }

    /** In a local cluster, a front end serves SSH on the port after its HTTP port. */
    public static String getServerUrl(Endpoint frontend) {
        return "ssh://git@" + frontend.url().getHost() + ":" + (frontend.url().getPort() + 1);
    }

    public static String getGitUrl(Endpoint frontend, String repository) {
        return getServerUrl(frontend) + "/" + repository;
    }

    /** Returns a value of {@code GIT_SSH_COMMAND} that uses none of the user's configuration, keys or known hosts. */
    public String getCommand() {
        return "ssh -F /dev/null -o BatchMode=yes -o IdentitiesOnly=yes -o IdentityAgent=none"
                + " -o UserKnownHostsFile=/dev/null -o StrictHostKeyChecking=no -i "
                + QuotedString.BOURNE.quote(privateKeyFile.toString());
    }
}
