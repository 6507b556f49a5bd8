package dev.packtable.frontend.ssh;

import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.admission.AdmissionPermit;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.protocol.GitCall;
import dev.packtable.frontend.protocol.GitService;
import dev.packtable.frontend.protocol.GitSession;
import dev.packtable.frontend.protocol.GitStreams;
import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.frontend.request.Json;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.RequestTracker;
import dev.packtable.frontend.request.ResponseStream;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One command line of an SSH client, such as {@code git-upload-pack '/owner/name.git'}. No shell sees it. */
record GitCommand(
        String commandLine, String keyId, Supplier<Grant> grantReader, SshServices services, RequestTracker tracker) {
    private static final Pattern SYNTAX =
            Pattern.compile("git[- ](upload-pack|receive-pack) '?/?([^']{1,300}?)(?:\\.git)?/?'?");

    private static final Pattern LFS_SYNTAX =
            Pattern.compile("git-lfs-authenticate '?/?([^' ]{1,300}?)(?:\\.git)?/?'? (download|upload)");

    void run(SshChannel channel, ActiveRequest request, @Nullable String protocolParameters) {
        tracker.trackRequest(request, "ssh " + commandLine, () -> {
            try {
                Matcher lfsCall = LFS_SYNTAX.matcher(commandLine);
                if (lfsCall.matches()) {
                    authenticateForLfs(channel, request, lfsCall);
                } else {
                    serveOrRefuse(channel, request, protocolParameters);
                }
            } catch (IOException | RuntimeException | Error e) {
                request.recordFailure(e);
            }
            channel.exit(request.getStatus() < Problem.BAD_REQUEST ? 0 : 1);
        });
    }

    private void serveOrRefuse(SshChannel channel, ActiveRequest request, @Nullable String protocolParameters)
            throws IOException {
        GitStreams streams = channel.createStreams();
        try (GitSession session =
                services.protocol().openSession(request, parseCall(request, protocolParameters), streams)) {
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

    private void authenticateForLfs(SshChannel channel, ActiveRequest request, Matcher call) throws IOException {
        request.setKind("lfs");
        ResponseStream output = channel.createStreams().output();
        try {
            RepositoryName name = new RepositoryName(call.group(1));
            Permission permission = call.group(2).equals("upload") ? Permission.WRITE : Permission.READ;
            Grant grant = createGrantReader(request, name).get();
            try (AdmissionPermit permit = services.protocol().createPermit(request, grant, name)) {
                permit.admitNewCommand(Workload.SMALL);
                Json.writeLine(output, services.lfs().authorize(grant, name, permission));
            }
            output.flush();
        } catch (RuntimeException e) {
            channel.writeErrorOutput("packtable: " + request.recordFailure(e).detail() + "\n");
        }
    }

    private Supplier<Grant> createGrantReader(ActiveRequest request, RepositoryName name) {
        request.getUsage().setRepository(name.value());
        Supplier<Grant> reader = services.authorizer().createGrantReader(keyId, grantReader, name);
        return () -> {
            Grant grant = reader.get();
            request.getUsage().setSubject(grant.subject());
            return grant;
        };
    }

    private GitCall parseCall(ActiveRequest request, @Nullable String protocolParameters) {
        Matcher match = SYNTAX.matcher(commandLine);
        if (!match.matches()) {
            Grant grant = grantReader.get();
            request.getUsage().setSubject(grant.subject());
            grant.requireAuthenticated();
            throw new InvalidRequestException(
                    "the key is accepted, but this server runs only git-upload-pack and git-receive-pack");
        }
        RepositoryName name = new RepositoryName(match.group(2));
        return new GitCall(
                GitService.fromProgramName("git-" + match.group(1)),
                name,
                createGrantReader(request, name),
                protocolParameters,
                false,
                Optional::empty);
    }
}
