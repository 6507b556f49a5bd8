package dev.packtable.frontend.ssh;

import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.protocol.GitCall;
import dev.packtable.frontend.protocol.GitProtocol;
import dev.packtable.frontend.protocol.GitService;
import dev.packtable.frontend.protocol.GitSession;
import dev.packtable.frontend.protocol.GitStreams;
import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.RequestTracker;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One command line of an SSH client, such as {@code git-upload-pack '/owner/name.git'}. No shell sees it. */
record GitCommand(String commandLine, Supplier<Grant> grantReader, GitProtocol protocol, RequestTracker tracker) {
    private static final Pattern SYNTAX =
            Pattern.compile("git[- ](upload-pack|receive-pack) '?/?([^']{1,300}?)(?:\\.git)?/?'?");

    void run(SshChannel channel, ActiveRequest request, @Nullable String protocolParameters) {
        tracker.trackRequest(request, "ssh " + commandLine, () -> {
            try {
                serveOrRefuse(channel, request, protocolParameters);
            } catch (IOException | RuntimeException | Error e) {
                request.recordFailure(e);
            }
            channel.exit(request.getStatus() < Problem.BAD_REQUEST ? 0 : 1);
        });
    }

    private void serveOrRefuse(SshChannel channel, ActiveRequest request, @Nullable String protocolParameters)
            throws IOException {
        GitStreams streams = channel.createStreams();
        try (GitSession session = protocol.openSession(request, parseCall(protocolParameters), streams)) {
            try {
                session.writeAdvertisement();
                streams.output().flush();
                session.serveCommands();
            } catch (RuntimeException e) {
                session.writeError(request.recordFailure(e));
            }
            streams.output().flush();
        } catch (RuntimeException e) {
            channel.writeErrorOutput("packtable: " + request.recordFailure(e).detail() + "\n");
        } finally {
            streams.output().discardBuffer();
        }
    }

    private GitCall parseCall(@Nullable String protocolParameters) {
        Matcher match = SYNTAX.matcher(commandLine);
        if (!match.matches()) {
            grantReader.get().requireAuthenticated();
            throw new InvalidRequestException(
                    "the key is accepted, but this server runs only git-upload-pack and git-receive-pack");
        }
        return new GitCall(
                GitService.fromProgramName("git-" + match.group(1)),
                new RepositoryName(match.group(2)),
                grantReader,
                protocolParameters,
                false);
    }
}
