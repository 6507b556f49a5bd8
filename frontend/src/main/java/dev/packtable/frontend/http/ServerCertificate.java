package dev.packtable.frontend.http;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.Certificate;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTPS certificate chain and private key, which can be replaced on disk while the server runs. Thread-safe. */
public final class ServerCertificate {
    private static final Logger LOG = LoggerFactory.getLogger(ServerCertificate.class);

    /** The default provider gives each connection a finalizer, which costs the garbage collector more than the rest of it. */
    private static final SslProvider PROVIDER = OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK;

    private record PemContent(ByteString chain, ByteString key) {}

    private final Path chainFile;
    private final Path keyFile;
    private volatile SslContext context;
    private volatile String sha256 = "";
    private @Nullable PemContent lastContent;

    /** Released only at the next reload, since an event loop may be about to create a handler from it. */
    private @Nullable SslContext replacedContext;

    public ServerCertificate(Path chainFile, Path keyFile) throws IOException {
        this.chainFile = chainFile;
        this.keyFile = keyFile;
        lastContent = readFiles();
        context = createContext(lastContent);
    }

    /** Applies changed files to new connections. Unusable files are logged once, and the previous ones stay in use. */
    public synchronized void reloadIfChanged() {
        PemContent previous = lastContent;
        lastContent = null;
        try {
            lastContent = readFiles();
            if (!lastContent.equals(previous)) {
                SslContext loaded = createContext(lastContent);
                ReferenceCountUtil.release(replacedContext);
                replacedContext = context;
                context = loaded;
                LOG.info("reloaded the HTTPS certificate {}", chainFile);
            }
        } catch (IOException e) {
            if (previous != null || lastContent != null) {
                LOG.warn("keeping the previous HTTPS certificate: {}", e.toString());
            }
        }
    }

    /** Returns the hash of the certificate that new connections get, in hexadecimal. */
    public String getSha256() {
        return sha256;
    }

    SslHandler createHandler(ByteBufAllocator allocator) {
        return context.newHandler(allocator);
    }

    private PemContent readFiles() throws IOException {
        return new PemContent(
                ByteString.copyFrom(Files.readAllBytes(chainFile)), ByteString.copyFrom(Files.readAllBytes(keyFile)));
    }

    private SslContext createContext(PemContent content) throws IOException {
        SslContext candidate = null;
        try {
            candidate = SslContextBuilder.forServer(
                            content.chain().newInput(), content.key().newInput())
                    .sslProvider(PROVIDER)
                    // The event loop would run a handshake's tasks itself, and then enter the handshake again.
                    .option(OpenSslContextOption.USE_TASKS, false)
                    // By default each handshake deflates the certificates anew, which is a sixth of its CPU time.
                    .option(
                            OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                            OpenSslCertificateCompressionConfig.newBuilder().build())
                    .build();
            byte[] certificate = runHandshake(candidate).getEncoded();
            sha256 = HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(certificate));
            return candidate;
        } catch (IOException | GeneralSecurityException | IllegalArgumentException | DecoderException e) {
            ReferenceCountUtil.release(candidate);
            throw new IOException(
                    chainFile + " and " + keyFile + " must be a PEM certificate chain and its PKCS #8 private key: "
                            + e.getMessage(),
                    e);
        }
    }

    /** Netty detects a key that belongs to another certificate only in a handshake, so this runs one in memory. */
    private static Certificate runHandshake(SslContext serverContext) throws IOException {
        SslContext clientContext = SslContextBuilder.forClient()
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .build();
        EmbeddedChannel client = new EmbeddedChannel(clientContext.newHandler(ByteBufAllocator.DEFAULT));
        EmbeddedChannel server = new EmbeddedChannel(serverContext.newHandler(ByteBufAllocator.DEFAULT));
        try {
            while (!client.outboundMessages().isEmpty()) {
                deliverMessages(client, server);
                deliverMessages(server, client);
            }
            return requireNonNull(client.pipeline().get(SslHandler.class))
                    .engine()
                    .getSession()
                    .getPeerCertificates()[0];
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private static void deliverMessages(EmbeddedChannel sender, EmbeddedChannel receiver) {
        for (Object message = sender.readOutbound(); message != null; message = sender.readOutbound()) {
            receiver.writeInbound(message);
        }
    }
}
