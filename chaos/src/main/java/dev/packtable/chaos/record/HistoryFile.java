package dev.packtable.chaos.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Records operations as JSON lines. Thread-safe.
 *
 * <p>An operation is written before its request is sent, with an unknown outcome, and again when it ends. So the file is
 * a valid history even if this process is killed.
 */
public final class HistoryFile implements Closeable {
    private static final String HEADER = "{\"format_version\":3}";
    private static final Response PENDING = Response.of(Outcome.UNKNOWN, "pending");
    private static final ObjectMapper JSON = createMapper();

    private final FileOutputStream output;
    private final AtomicInteger nextIndex;
    private final long originNanos;

    /** Creates {@code file}, or continues the history that it holds. */
    public HistoryFile(Path file) throws IOException {
        if (!Files.exists(file)) {
            Files.writeString(file, HEADER + "\n");
        }
        List<Operation> earlier = readOperations(file);
        nextIndex = new AtomicInteger(earlier.isEmpty() ? 0 : earlier.getLast().index() + 1);
        originNanos = System.nanoTime()
                - earlier.stream().mapToLong(Operation::endNanos).max().orElse(0);
        output = new FileOutputStream(file.toFile(), true);
    }

    /** Returns the last version of each operation, in index order. */
    public static List<Operation> readOperations(Path file) throws IOException {
        SortedMap<Integer, Operation> operations = new TreeMap<>();
        try (var reader = Files.newBufferedReader(file)) {
            if (!HEADER.equals(reader.readLine())) {
                throw new IOException(file + " does not start with " + HEADER);
            }
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                Operation operation = JSON.readValue(line, Operation.class);
                operations.put(operation.index(), operation);
            }
        }
        return List.copyOf(operations.values());
    }

    public Response recordOperation(String channel, Request request, Supplier<Response> call) {
        int index = nextIndex.getAndIncrement();
        long startNanos = System.nanoTime() - originNanos;
        writeOperation(new Operation(index, startNanos, startNanos, channel, request, PENDING));
        Response response = call.get();
        writeOperation(new Operation(index, startNanos, System.nanoTime() - originNanos, channel, request, response));
        return response;
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    private synchronized void writeOperation(Operation operation) {
        try {
            output.write((JSON.writeValueAsString(operation) + "\n").getBytes(UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ObjectMapper createMapper() {
        ObjectMapper mapper = new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
        mapper.registerSubtypes(Request.class.getPermittedSubclasses());
        mapper.registerSubtypes(Request.OnRepository.class.getPermittedSubclasses());
        mapper.registerSubtypes(Request.ChangeLimit.class.getPermittedSubclasses());
        return mapper;
    }
}
