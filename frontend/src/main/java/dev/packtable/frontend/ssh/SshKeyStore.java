package dev.packtable.frontend.ssh;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.protobuf.ByteString;
import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.access.RefPatterns;
import dev.packtable.frontend.access.Scope;
import dev.packtable.frontend.request.Json;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.GrantIssuance;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryNotFoundException;
import dev.packtable.store.RepositoryStore;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.VersionedCell;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The users' public keys, one cell each in the metadata table. Nothing is cached, so a deleted key is refused at once on
 * every front end. Thread-safe.
 */
public final class SshKeyStore {
    private static final int FORMAT_VERSION = 1;
    /** For a key with {@code refs}, which release 0.3.0 must not read. */
    private static final int FORMAT_VERSION_WITH_REFS = 2;

    /** A key's partition is the first character of its ID, which spreads logins over the Raft groups. In key order. */
    private static final String PARTITION_CHARACTERS =
            "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz";

    private static final int MAX_CONCURRENT_READS = 16;
    private static final Pattern ID_SYNTAX = Pattern.compile("[A-Za-z0-9_-]{43}");

    /**
     * A cell's value is the format version in one byte, and then this record as JSON.
     *
     * @param grantMicros when {@code repositories} was set; null if that was before names had a history
     */
    record StoredKey(
            String publicKey,
            String subject,
            Permission permission,
            List<String> repositories,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long grantMicros,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<String> refs) {}

    private record KeyCell(VersionedCell cell, long readVersion) {}

    private final MetadataTable table;
    private final RepositoryStore store;

    public SshKeyStore(MetadataTable table, RepositoryStore store) {
        this.store = store;
        this.table = table;
    }

    /** Returns false, and changes nothing, if the key is already registered. */
    public boolean addKey(SshKey key) {
        return findKey(key.id()).isEmpty() && writeKey(key, bindCurrentRepositories(key), null);
    }

    public Optional<SshKey> findKey(String id) {
        return readCell(id).map(SshKeyStore::decodeKey);
    }

    Optional<SshKey> findEnabledKey(String id) {
        return findKey(id).filter(key -> !key.isDisabled());
    }

    /**
     * Returns the changed key, which is enabled, or nothing if there is none. With {@code setsRepositories}, its exact names
     * match the repositories that have them now.
     */
    public Optional<SshKey> updateGrant(String id, Function<SshKey, Grant> change, boolean setsRepositories) {
        for (Optional<KeyCell> cell = readCell(id); cell.isPresent(); cell = readCell(id)) {
            SshKey oldKey = decodeKey(cell.get());
            SshKey newKey = new SshKey(id, oldKey.publicKey(), change.apply(oldKey), /* isDisabled= */ false);
            Long grantMicros = setsRepositories
                    ? bindCurrentRepositories(newKey)
                    : parseKey(cell.get().cell()).grantMicros();
            if (writeKey(newKey, grantMicros, cell.get())) {
                return Optional.of(newKey);
            }
        }
        return Optional.empty();
    }

    /** Returns the deleted key, or nothing if there was none. */
    public Optional<SshKey> deleteKey(String id) {
        Optional<SshKey> key = findKey(id);
        if (key.isPresent()) {
            table.write(
                    getPartition(id.charAt(0)), List.of(), List.of(Mutation.deleteKey(ByteString.copyFromUtf8(id))));
        }
        return key;
    }

    /** Returns, in order, the first {@code limit} keys whose ID sorts after {@code afterId}. */
    public Stream<SshKey> listKeys(String afterId, int limit) {
        RangeQuery query = new RangeQuery(KeyRange.ALL.startAfter(ByteString.copyFromUtf8(afterId)), 0, limit);
        return PARTITION_CHARACTERS
                .chars()
                .filter(character -> afterId.isEmpty() || character >= afterId.charAt(0))
                .mapToObj(SshKeyStore::getPartition)
                .gather(Gatherers.windowFixed(MAX_CONCURRENT_READS))
                .flatMap(partitions -> readConcurrently(partitions, query).stream())
                .limit(limit)
                .map(SshKeyStore::decodeKey);
    }

    /**
     * Returns a new issue time for {@code key}, with which its exact names match the repositories that have them now. That has no
     * effect until the key is stored with this time.
     */
    private Long bindCurrentRepositories(SshKey key) {
        long grantMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        Grant grant = key.grant().bindNames(new GrantIssuance(key.id(), grantMicros));
        grant.listExactNames().stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_READS, name -> tryBindRepository(grant, name)))
                .forEach(_ -> {});
        return grantMicros;
    }

    private boolean tryBindRepository(Grant grant, String name) {
        try {
            grant.bindRepository(store.open(new RepositoryName(name)));
            return true;
        } catch (RepositoryNotFoundException _) {
            return false;
        }
    }

    private List<KeyCell> readConcurrently(List<ByteString> partitions, RangeQuery query) {
        return partitions.stream()
                .gather(Gatherers.mapConcurrent(partitions.size(), partition -> table.read(partition, List.of(query))))
                .flatMap(SshKeyStore::listCells)
                .toList();
    }

    private static Stream<KeyCell> listCells(ReadResult result) {
        return result.cells().getFirst().stream().map(cell -> new KeyCell(cell, result.version()));
    }

    private Optional<KeyCell> readCell(String id) {
        return ID_SYNTAX.matcher(id).matches()
                ? listCells(table.read(
                                getPartition(id.charAt(0)), List.of(RangeQuery.ofKey(ByteString.copyFromUtf8(id)))))
                        .findFirst()
                : Optional.empty();
    }

    private boolean writeKey(SshKey key, @Nullable Long grantMicros, @Nullable KeyCell replaced) {
        if (key.getScope().refs().isLimited() && !table.isEnabled(ClusterVersion.V4)) {
            throw new InvalidRequestException("an SSH key can have refs only after finalize-upgrade");
        }
        ByteString cellKey = ByteString.copyFromUtf8(key.id());
        List<Condition> conditions = new ArrayList<>();
        conditions.add(
                replaced == null ? Condition.requireAbsent(cellKey) : Condition.requireUnchanged(replaced.cell()));
        if (replaced != null) {
            conditions.add(new Condition.SameGeneration(replaced.readVersion()));
        }
        return table.write(
                        getPartition(key.id().charAt(0)),
                        conditions,
                        List.of(new Mutation.Put(cellKey, encodeKey(key, grantMicros))))
                .isApplied();
    }

    private static ByteString getPartition(int firstIdCharacter) {
        return ByteString.copyFromUtf8("ssh-key/" + Character.toString(firstIdCharacter));
    }

    private static ByteString encodeKey(SshKey key, @Nullable Long grantMicros) {
        Scope scope = key.getScope();
        try (ByteString.Output value = ByteString.newOutput()) {
            value.write(scope.refs().isLimited() ? FORMAT_VERSION_WITH_REFS : FORMAT_VERSION);
            Json.writeLine(
                    value,
                    new StoredKey(
                            key.publicKey(),
                            key.grant().subject(),
                            scope.permission(),
                            scope.repositories(),
                            grantMicros,
                            scope.refs().findPatterns()));
            // A restore sends the whole record, except its time, in one request.
            int timeBytes = grantMicros == null ? 0 : (",\"grant_micros\":" + grantMicros).length();
            if (value.size() - timeBytes > Json.MAX_DOCUMENT_BYTES) {
                throw new ProblemException(
                        Problem.CONTENT_TOO_LARGE,
                        "the key and its grant exceed " + Json.MAX_DOCUMENT_BYTES + " bytes of JSON");
            }
            return value.toByteString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static SshKey decodeKey(KeyCell keyCell) {
        VersionedCell cell = keyCell.cell();
        StoredKey stored = parseKey(cell);
        String id = cell.key().toStringUtf8();
        Scope scope = new Scope(stored.permission(), stored.repositories(), RefPatterns.parseOptional(stored.refs()));
        return new SshKey(
                id,
                stored.publicKey(),
                new Grant(stored.subject(), List.of(scope))
                        .bindNames(new GrantIssuance(id, requireNonNullElse(stored.grantMicros(), 0L))),
                MetadataTable.mayBeReverted(cell, keyCell.readVersion()));
    }

    private static StoredKey parseKey(VersionedCell cell) {
        try (InputStream value = cell.value().newInput()) {
            int formatVersion = value.read();
            if (formatVersion != FORMAT_VERSION && formatVersion != FORMAT_VERSION_WITH_REFS) {
                throw new IOException("unsupported SSH key format version " + formatVersion);
            }
            return Json.parseDocument(value.readAllBytes(), StoredKey.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
