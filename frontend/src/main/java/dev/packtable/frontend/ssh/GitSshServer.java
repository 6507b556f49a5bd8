package dev.packtable.frontend.ssh;

import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.frontend.request.RequestTracker;
import dev.packtable.store.Event;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.PublicKey;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import org.apache.sshd.common.AttributeRepository.AttributeKey;
import org.apache.sshd.common.channel.Channel;
import org.apache.sshd.common.cipher.BuiltinCiphers;
import org.apache.sshd.common.compression.BuiltinCompressions;
import org.apache.sshd.common.io.nio2.Nio2ServiceFactoryFactory;
import org.apache.sshd.common.session.Session;
import org.apache.sshd.common.session.SessionListener;
import org.apache.sshd.common.util.threads.SshThreadPoolExecutor;
import org.apache.sshd.core.CoreModuleProperties;
import org.apache.sshd.server.ServerBuilder;
import org.apache.sshd.server.SshServer;
import org.apache.sshd.server.auth.pubkey.UserAuthPublicKeyFactory;
import org.apache.sshd.server.channel.ChannelSession;
import org.apache.sshd.server.channel.ChannelSessionFactory;
import org.apache.sshd.server.command.CommandFactory;
import org.apache.sshd.server.session.ServerSession;

/** An SSH server that accepts registered public keys under any user name, and runs only Git's commands. */
public final class GitSshServer implements AutoCloseable {
    private static final AttributeKey<String> KEY_ID = new AttributeKey<>();
    private static final int LISTEN_BACKLOG = 4096;

    /** How long a drain waits for a client that has just logged in to open its channel. */
    private static final Duration DRAIN_IDLE_TIMEOUT = Duration.ofSeconds(2);
    /** How much a client may send ahead of the server's reads, on each channel. */
    private static final long WINDOW_BYTES = 1 << 20;

    public record Options(InetSocketAddress address, Path hostKeyFile, int maxConnections, Duration clientTimeout) {}

    private final UnbindableServer server = (UnbindableServer)
            ServerBuilder.builder().factory(UnbindableServer::new).build();
    private final SshKeyStore keys;
    private volatile boolean isAccepting = true;

    public GitSshServer(Options options, SshKeyStore keys, SshServices services, RequestTracker tracker)
            throws IOException {
        this.keys = keys;
        configureTransport(options);
        server.setUserAuthFactories(List.of(UserAuthPublicKeyFactory.INSTANCE));
        server.setPublickeyAuthenticator((_, key, session) -> authenticate(key, session));
        server.setChannelFactories(List.of(new ChannelSessionFactory() {
            @Override
            public Channel createChannel(Session session) {
                return new GitChannelSession(() -> isAccepting);
            }
        }));
        CommandFactory commands = (channel, commandLine) -> new SshChannel(
                channel,
                options.clientTimeout(),
                new GitCommand(
                        commandLine,
                        channel.getSession().getAttribute(KEY_ID),
                        () -> readGrant(channel),
                        services,
                        tracker));
        server.setCommandFactory(commands);
        server.setShellFactory(channel -> commands.createCommand(channel, ""));
        try {
            server.start();
        } catch (IOException e) {
            server.close(true);
            throw new IOException("cannot listen on " + options.address() + ": " + e.getMessage(), e);
        }
    }

    public int getPort() {
        return server.getPort();
    }

    /** Closes the listening socket, and refuses all channels but the first of a connection. */
    public void stopAccepting() {
        isAccepting = false;
        server.unbind();
    }

    /** Returns whether a connection is in use. A channel stays open until its client has read all output. */
    public boolean hasActiveClients() {
        return server.getActiveSessions().stream()
                .filter(Session::isAuthenticated)
                .anyMatch(session -> GitChannelSession.countChannels(session) > 0
                        || session.getIdleTimeoutStart()
                                .plus(DRAIN_IDLE_TIMEOUT)
                                .isAfter(Instant.now()));
    }

    /** Closes all connections. */
    @Override
    public void close() {
        try {
            server.stop(true);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void configureTransport(Options options) throws IOException {
        server.setHost(options.address().getHostString());
        server.setPort(options.address().getPort());
        server.setKeyPairProvider(HostKeys.load(options.hostKeyFile()));
        // OpenSSH prefers ChaCha20 if it is offered, which MINA computes in Java. AES runs on the CPU's instructions.
        server.setCipherFactories(List.of(
                BuiltinCiphers.aes128gcm,
                BuiltinCiphers.aes256gcm,
                BuiltinCiphers.aes128ctr,
                BuiltinCiphers.aes256ctr));
        server.setCompressionFactories(List.of(BuiltinCompressions.none));
        // MINA checks a key on the thread that read the packet. With a thread per event, that wait delays nobody else.
        // Its AsyncAuthException is no alternative for public keys, since it skips the check of the signature.
        server.setIoServiceFactoryFactory(new Nio2ServiceFactoryFactory(() -> new SshThreadPoolExecutor(
                0,
                Integer.MAX_VALUE,
                1,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                Thread.ofVirtual().name("ssh-io").factory())));
        CoreModuleProperties.TCP_NODELAY.set(server, true);
        CoreModuleProperties.WINDOW_SIZE.set(server, WINDOW_BYTES);
        CoreModuleProperties.IDLE_TIMEOUT.set(server, options.clientTimeout());
        CoreModuleProperties.WINDOW_TIMEOUT.set(server, options.clientTimeout());
        CoreModuleProperties.NIO2_MIN_WRITE_TIMEOUT.set(server, options.clientTimeout());
        CoreModuleProperties.SOCKET_BACKLOG.set(server, LISTEN_BACKLOG);
        limitSessions(options.maxConnections());
    }

    /** Connections have one limit by address until they authenticate, and another by key from then on. */
    private void limitSessions(int maxConnections) {
        SessionLimiter<Session> anonymous = new SessionLimiter<>(maxConnections);
        SessionLimiter<Session> authenticated = new SessionLimiter<>(maxConnections);
        server.addSessionListener(new SessionListener() {
            @Override
            public void sessionCreated(Session session) {
                var address = (InetSocketAddress) session.getRemoteAddress();
                anonymous.add(address.getAddress(), session, _ -> true).ifPresent(evicted -> evicted.close(true));
            }

            @Override
            public void sessionEvent(Session session, Event event) {
                if (event == Event.Authenticated) {
                    anonymous.remove(session);
                    Optional<Session> evicted = authenticated.add(
                            session.getAttribute(KEY_ID),
                            session,
                            other -> GitChannelSession.countChannels(other) == 0);
                    session.addCloseFutureListener(_ -> authenticated.remove(session));
                    evicted.ifPresent(other -> other.close(true));
                }
            }

            @Override
            public void sessionClosed(Session session) {
                anonymous.remove(session);
            }
        });
    }

    /** MINA calls this again with the key whose signature it then verifies, so the last call is the one that counts. */
    private boolean authenticate(PublicKey key, ServerSession session) {
        String id = SshKey.computeId(key);
        session.setAttribute(KEY_ID, id);
        try {
            return keys.findEnabledKey(id).isPresent();
        } catch (UnavailableException e) {
            // Each command reads the key again, and can report the outage. "Permission denied" would be wrong.
            return true;
        }
    }

    private Grant readGrant(ChannelSession channel) {
        return keys.findEnabledKey(channel.getSession().getAttribute(KEY_ID))
                .orElseThrow(() -> new ProblemException(Problem.UNAUTHORIZED, "the SSH key is not registered"))
                .grant();
    }

    private static final class UnbindableServer extends SshServer {
        void unbind() {
            acceptor.unbind();
        }
    }
}
