package dev.packtable.testkit.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import javax.net.ssl.SSLSocket;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 connection, used by the calling thread alone, and reopened after {@code Connection: close}. Unlike a
 * pooling client, it never retries or reorders a request, and it adds no thread handoff to a latency.
 */
public final class HttpConnection implements Closeable {
    private static final Http1Config CONFIG =
            Http1Config.custom().setBufferSize(16 << 10).build();

    private final Endpoint endpoint;
    private String token;
    private DefaultBHttpClientConnection connection;
    private boolean isReusable = true;
    private InputStream responseBody = InputStream.nullInputStream();

    public HttpConnection(Endpoint endpoint) throws IOException {
        this.endpoint = endpoint;
        token = endpoint.token();
        connection = openConnection(endpoint);
    }

    private static DefaultBHttpClientConnection openConnection(Endpoint endpoint) throws IOException {
        Socket socket = endpoint.socketFactory().createSocket();
        try {
            int timeoutMillis = (int) endpoint.timeout().toMillis();
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(timeoutMillis);
            socket.connect(
                    new InetSocketAddress(
                            endpoint.url().getHost(), endpoint.url().getPort()),
                    timeoutMillis);
            if (socket instanceof SSLSocket tlsSocket) {
                tlsSocket.startHandshake();
            }
            DefaultBHttpClientConnection connection = new DefaultBHttpClientConnection(CONFIG);
            connection.bind(socket);
            return connection;
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    /** Replaces the endpoint's token for the following requests. */
    void setToken(String newToken) {
        token = newToken;
    }

    /**
     * Sends a request and returns the response body, which is valid until the next request.
     *
     * @param body an entity of known length
     * @throws RefusedException if the status is not 2xx
     */
    public InputStream sendRequest(String method, String path, Map<String, String> headers, @Nullable HttpEntity body)
            throws IOException {
        responseBody.close();
        if (!isReusable) {
            connection.close();
            connection = openConnection(endpoint);
            isReusable = true;
        }
        ClassicHttpRequest request =
                new BasicClassicHttpRequest(method, null, null, endpoint.url().getRawPath() + path);
        request.addHeader("Host", endpoint.url().getAuthority());
        request.addHeader("Authorization", "Bearer " + token);
        headers.forEach(request::addHeader);
        if (body != null) {
            request.addHeader("Content-Type", body.getContentType());
            request.addHeader("Content-Length", body.getContentLength());
            if (body.getContentEncoding() != null) {
                request.addHeader("Content-Encoding", body.getContentEncoding());
            }
            request.setEntity(body);
        }
        try {
            connection.sendRequestHeader(request);
            connection.sendRequestEntity(request);
            connection.flush();
            responseBody = receiveResponse();
            return responseBody;
        } catch (HttpException e) {
            throw new IOException("malformed response to " + method + " " + path, e);
        }
    }

    private InputStream receiveResponse() throws IOException, HttpException {
        ClassicHttpResponse response = connection.receiveResponseHeader();
        Header connectionHeader = response.getFirstHeader("Connection");
        isReusable = connectionHeader == null || !connectionHeader.getValue().equals("close");
        if (response.getCode() == 204) {
            return InputStream.nullInputStream();
        }
        connection.receiveResponseEntity(response);
        InputStream content = response.getEntity().getContent();
        if ("gzip".equals(response.getEntity().getContentEncoding())) {
            content = new BufferedInputStream(new GZIPInputStream(content, 8192));
        }
        if (response.getCode() / 100 != 2) {
            throw new RefusedException(response.getCode(), new String(content.readAllBytes(), UTF_8));
        }
        return content;
    }

    @Override
    public void close() throws IOException {
        connection.close();
    }
}
