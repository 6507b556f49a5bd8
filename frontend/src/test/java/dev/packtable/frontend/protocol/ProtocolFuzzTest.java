package dev.packtable.frontend.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.PackUrlSigner;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.access.PushAuthorizer;
import dev.packtable.frontend.access.RepositoryAccess;
import dev.packtable.frontend.admission.AdmissionController;
import dev.packtable.frontend.admission.AdmissionLimits;
import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.frontend.request.ClientConnection;
import dev.packtable.frontend.request.Heartbeats;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.usage.UsageService;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.Tables;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.table.memory.InMemoryContentTable;
import dev.packtable.table.memory.InMemoryMetadataTable;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/**
 * Any input is either served or refused as invalid. {@link #fuzzerTestOneInput} is a Jazzer target; the test runs it on
 * seeded mutations of valid requests.
 */
public final class ProtocolFuzzTest {
    private static final RepositoryName NAME = new RepositoryName("acme/app");
    private static final Grant GRANT = new Grant("user-1", Permission.WRITE, List.of("*"));
    private static final String ID = "1".repeat(40);
    private static final int PUSH_FLAG = 1;
    private static final int VERSION_2_FLAG = 2;
    private static final int STATELESS_FLAG = 4;
    /** The input is text whose lines become pkt-lines, so that a mutation need not also correct a length. */
    private static final int TEXT_FLAG = 8;

    private static final GitProtocol PROTOCOL = createProtocol();

    private static final class OpenConnection implements ClientConnection {
        @Override
        public boolean isOpen() {
            return true;
        }

        @Override
        public void disconnect() {}
    }

    /** The first byte of {@code data} has the flags, and the rest is the client's input. */
    public static void fuzzerTestOneInput(byte[] data) throws IOException {
        if (data.length == 0) {
            return;
        }
        int flags = data[0];
        byte[] input = Arrays.copyOfRange(data, 1, data.length);
        GitCall call = new GitCall(
                (flags & PUSH_FLAG) != 0 ? GitService.RECEIVE_PACK : GitService.UPLOAD_PACK,
                NAME,
                () -> GRANT,
                (flags & VERSION_2_FLAG) != 0 ? "version=2" : null,
                (flags & STATELESS_FLAG) != 0,
                () -> Optional.of("http://127.0.0.1"));
        GitStreams streams = new GitStreams(
                new ByteArrayInputStream((flags & TEXT_FLAG) != 0 ? encodeText(input) : input),
                new CapturedResponse(),
                () -> true,
                () -> {});
        try (GitSession session =
                PROTOCOL.openSession(new ActiveRequest("fuzz", new OpenConnection()), call, streams)) {
            try {
                session.serveCommands();
            } catch (InvalidRequestException e) {
                session.writeError(new Problem(Problem.BAD_REQUEST, e.getMessage()));
            }
        } finally {
            streams.output().discardBuffer();
        }
    }

    @Property(tries = 3_000, seed = "1")
    void servesOrRefusesMutatedRequest(@ForAll long seed) {
        List<String> requests = List.of(
                "command=ls-refs\n1\npeel\nsymrefs\nunborn\nref-prefix HEAD\n0",
                "command=fetch\n1\nwant ID\nhave ID\nshallow ID\ndeepen 1\nfilter combine:blob:limit=1k+tree:2\ndone\n0",
                "want ID multi_ack_detailed side-band no-done\ndeepen-since 1\ndeepen-not main\n0\nhave ID\n0\ndone",
                "shallow ID\nID ID refs/heads/main\0report-status side-band-64k push-options\n0\noption\n0");
        Random random = new Random(seed);
        byte[] data = ("?" + requests.get(random.nextInt(requests.size())).replace("ID", ID)).getBytes(ISO_8859_1);
        data[0] = (byte) (random.nextInt(8) | TEXT_FLAG);
        for (int count = random.nextInt(3); count > 0; count--) {
            data[random.nextInt(data.length)] = (byte) random.nextInt(256);
        }

        assertThatCode(() -> fuzzerTestOneInput(data)).doesNotThrowAnyException();
    }

    private static byte[] encodeText(byte[] text) {
        ByteArrayOutputStream packets = new ByteArrayOutputStream();
        new String(text, ISO_8859_1)
                .lines()
                .forEach(line -> packets.writeBytes(
                        line.length() == 1 ? ("000" + line).getBytes(ISO_8859_1) : PacketWriter.encodePacket(line)));
        return packets.toByteArray();
    }

    private static GitProtocol createProtocol() {
        MeterRegistry registry = new SimpleMeterRegistry();
        Tables tables = new Tables(new InMemoryContentTable(), new InMemoryContentTable(), new InMemoryMetadataTable());
        RepositoryStore store = new TableRepositoryStore(
                tables, StoreOptions.createDefault(Path.of("target", "fuzz-scratch")), registry);
        store.create(RepositorySettings.createDefault(NAME));
        return new GitProtocol(
                new RepositoryAccess(store),
                new PushAuthorizer(null, null),
                new AdmissionController(
                        AdmissionLimits.createFor(1 << 30, 1),
                        store.getMemory(),
                        new UsageService(new InMemoryMetadataTable()).getRateLimits(),
                        registry),
                new Heartbeats(),
                1 << 20,
                new PackUrlSigner("signing-key-for-tests-0123456789abcdef"),
                null);
    }
}
