package dev.packtable.frontend.api;

import dev.packtable.frontend.access.Authenticator;
import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.admission.AdmissionPermit;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.http.Exchange;
import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.frontend.request.Json;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RequestMemory;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.commons.io.input.ProxyInputStream;
import org.eclipse.jgit.lib.Constants;

/** One authenticated and admitted API request. */
record ApiCall(Exchange exchange, Grant grant, AdmissionPermit permit, Authenticator authenticator) {
    private static final int DEFAULT_PAGE_SIZE = 100;
    private static final int MAX_PAGE_SIZE = 1_000;
    private static final int MAX_QUERY_BODY_BYTES = 1 << 20;
    private static final int MAX_LARGE_BODY_BYTES = 16 << 20;

    RepositoryName getRepositoryName() {
        return new RepositoryName(exchange.getPathParameter("repository"));
    }

    /** Throws if the path's name rules out {@code permission}, and returns the check of the repository that has it. */
    Consumer<Repository> createPermissionCheck(Permission permission) {
        grant.precheckPermission(permission, getRepositoryName());
        return repository -> {
            grant.requirePermission(permission, repository);
            ActiveRequest.recordRepository(repository);
        };
    }

    /** Takes the call's first slot. A callback's reads are part of a push that has been admitted. */
    void admit(Workload workload) {
        boolean isCallback = grant.quarantineId() != null;
        if (isCallback
                || (grant.isClusterAdmin()
                        && Boolean.parseBoolean(exchange.getHeader(ApiRoutes.IGNORE_LIMITS_HEADER)))) {
            permit.waiveRateLimits();
        }
        if (!isCallback) {
            permit.admitNewCommand(workload);
        }
        acquireSlot(workload);
    }

    /** A callback's reads have their own slots, so that browsing delays no push. */
    void acquireSlot(Workload workload) {
        permit.acquireSlot(grant.quarantineId() == null ? workload : Workload.CALLBACK);
    }

    /** Runs {@code task}, a part of this call, on the calling thread. */
    void runWithCpuPermit(Runnable task) {
        try {
            permit.runWithCpuPermit(task::run);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    int getPageSize() {
        return getPageSize(DEFAULT_PAGE_SIZE, MAX_PAGE_SIZE);
    }

    int getPageSize(int defaultSize, int maxSize) {
        String text = exchange.getQueryParameter("page_size", Integer.toString(defaultSize));
        int pageSize = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : 0;
        if (pageSize < 1 || pageSize > maxSize) {
            throw new InvalidRequestException("page_size must be from 1 to " + maxSize);
        }
        return pageSize;
    }

    /** Returns the position that {@code page_token} encodes, or an empty string for the first page. */
    String getPagePosition() {
        return Page.decodeToken(exchange.getQueryParameter("page_token", ""));
    }

    <T> T readBody(Class<T> type) throws IOException {
        return parseBody(Json.readDocument(exchange.getRequestBody(), Json.MAX_DOCUMENT_BYTES), type);
    }

    /** Returns nothing for an empty body. */
    <T> Optional<T> readOptionalBody(Class<T> type) throws IOException {
        byte[] document = Json.readDocument(exchange.getRequestBody(), Json.MAX_DOCUMENT_BYTES);
        return document.length == 0 ? Optional.empty() : Optional.of(parseBody(document, type));
    }

    /**
     * Reads a body with file content. The upload holds no slot, and reserves memory as the bytes arrive. Parsing takes a
     * push slot, and memory for the parsed copies.
     */
    <T> T readLargeBody(Class<T> type) throws IOException {
        return parseBody(receiveDocument(MAX_LARGE_BODY_BYTES, Workload.PUSH), type);
    }

    /** Like {@link #readLargeBody} for a read, which needs no token. */
    <T> T readQueryBody(Class<T> type) throws IOException {
        T body = Json.parseDocument(receiveDocument(MAX_QUERY_BODY_BYTES, Workload.BROWSE), type);
        readCurrentGrant();
        return body;
    }

    private byte[] receiveDocument(int maxBytes, Workload workload) throws IOException {
        permit.releaseSlot();
        InputStream input = new ProxyInputStream(exchange.getRequestBody()) {
            @Override
            protected void afterRead(int byteCount) {
                RequestMemory.reserveInputMemory(2L * Math.max(0, byteCount));
            }
        };
        byte[] document = Json.readDocument(input, maxBytes);
        acquireSlot(workload);
        RequestMemory.reserveInputMemory(2L * document.length);
        return document;
    }

    private <T> T parseBody(byte[] document, Class<T> type) {
        T body = Json.parseDocument(document, type);
        // A client could otherwise delay its body until long after its token has expired.
        readCurrentGrant().requireAuthenticated();
        return body;
    }

    /** Throws if the token has expired or the transfer record has changed since the request began. */
    Grant readCurrentGrant() {
        return authenticator.authenticateRequest(exchange);
    }

    void sendJson(Object value) throws IOException {
        Json.writeLine(exchange.openResponse("application/json"), value);
    }

    boolean getFlag(String name) {
        return getFlag(name, /* defaultValue= */ false);
    }

    boolean getFlag(String name, boolean defaultValue) {
        return switch (exchange.getQueryParameter(name, Boolean.toString(defaultValue))) {
            case "true" -> true;
            case "false" -> false;
            default -> throw new InvalidRequestException(name + " must be true or false");
        };
    }

    Optional<Instant> findTime(String name) {
        // A plus sign that is not percent-encoded arrives as a space.
        String text = exchange.getQueryParameter(name, "").replaceFirst(" (?=[0-9]{2}:[0-9]{2}$)", "+");
        return text.isEmpty() ? Optional.empty() : Optional.of(parseTime(name, text));
    }

    static Instant parseTime(String name, String text) {
        try {
            return OffsetDateTime.parse(text).toInstant();
        } catch (DateTimeParseException e) {
            throw new InvalidRequestException(name + " must be an RFC 3339 time, such as 2024-01-31T12:00:00Z", e);
        }
    }

    String getPath() {
        return exchange.getQueryParameter("path", "");
    }

    /** Returns a path that selects a file or all below a directory, without a trailing slash. */
    String getPathFilter() {
        String path = getPath();
        return path.endsWith("/") ? path.substring(0, path.length() - 1) : path;
    }

    String getRevision() {
        return exchange.getQueryParameter("revision", Constants.HEAD);
    }
}
