package dev.packtable.frontend.ssh;

import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.apache.sshd.client.future.DefaultOpenFuture;
import org.apache.sshd.client.future.OpenFuture;
import org.apache.sshd.common.SshConstants;
import org.apache.sshd.common.channel.exception.SshChannelOpenException;
import org.apache.sshd.common.session.ConnectionService;
import org.apache.sshd.common.session.Session;
import org.apache.sshd.common.session.helpers.AbstractConnectionService;
import org.apache.sshd.common.util.buffer.Buffer;
import org.apache.sshd.server.channel.ChannelSession;

/** A channel that can be refused or interrupted without any effect on the other channels of its connection. */
final class GitChannelSession extends ChannelSession {
    private static final int MAX_CHANNELS_PER_CONNECTION = 11;
    private static final AttributeKey<AbstractConnectionService> CONNECTION_SERVICE = new AttributeKey<>();

    private final BooleanSupplier isAccepting;

    GitChannelSession(BooleanSupplier isAccepting) {
        this.isAccepting = isAccepting;
    }

    /** Works in any state of {@code session}. MINA reports a login before it starts the service that has the channels. */
    static int countChannels(Session session) {
        AbstractConnectionService service = session.getAttribute(CONNECTION_SERVICE);
        return service == null ? 0 : service.getChannels().size();
    }

    /** After a refusal, OpenSSH opens another connection, unless the channel was its connection's first. */
    @Override
    protected OpenFuture doInit(Buffer buffer) {
        getSession().setAttribute(CONNECTION_SERVICE, (AbstractConnectionService)
                getSession().getService(ConnectionService.class));
        if (countChannels(getSession()) > MAX_CHANNELS_PER_CONNECTION) {
            return refuseChannel("a connection may have at most " + MAX_CHANNELS_PER_CONNECTION + " channels");
        }
        if (!isAccepting.getAsBoolean() && getChannelId() > 0) {
            return refuseChannel("the server is shutting down");
        }
        return super.doInit(buffer);
    }

    /** MINA would wait for a pending write, although a client that has closed the channel never extends its window. */
    @Override
    public void handleClose() throws IOException {
        super.handleClose();
        if (asyncOut != null) {
            asyncOut.close(true);
            asyncErr.close(true);
        }
    }

    /** MINA sends EOF before the exit status, which is lost if the client answers that EOF by closing the channel. */
    @Override
    protected void closeShell(int exitValue, boolean closeImmediately) throws IOException {
        if (!isClosing()) {
            super.sendExitStatus(exitValue);
        }
        super.closeShell(exitValue, closeImmediately);
    }

    /** {@link #closeShell} has sent it. */
    @Override
    protected void sendExitStatus(int exitValue) {}

    private OpenFuture refuseChannel(String reason) {
        OpenFuture refusal = new DefaultOpenFuture(this, this);
        refusal.setException(
                new SshChannelOpenException(getChannelId(), SshConstants.SSH_OPEN_RESOURCE_SHORTAGE, reason));
        close(true);
        return refusal;
    }
}
