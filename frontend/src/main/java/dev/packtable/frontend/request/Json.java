package dev.packtable.frontend.request;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.packtable.store.InvalidRequestException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The front end's JSON conventions: snake-case fields, lower-case enums and strict parsing. */
public final class Json {
    public static final int MAX_DOCUMENT_BYTES = 256 << 10;

    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .disable(SerializationFeature.WRAP_EXCEPTIONS)
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET, StreamWriteFeature.FLUSH_PASSED_TO_STREAM)
            .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
            .build();

    private Json() {}

    /** Parses one JSON object of at most {@link #MAX_DOCUMENT_BYTES}. */
    public static <T> T read(InputStream input, Class<T> type) throws IOException {
        return parseDocument(readDocument(input, MAX_DOCUMENT_BYTES), type);
    }

    public static byte[] readDocument(InputStream input, int maxBytes) throws IOException {
        byte[] document = input.readNBytes(maxBytes + 1);
        if (document.length > maxBytes) {
            throw new ProblemException(Problem.CONTENT_TOO_LARGE, "the body exceeds " + maxBytes + " bytes");
        }
        return document;
    }

    public static <T> T parseDocument(byte[] document, Class<T> type) {
        try {
            return requireField(MAPPER.readValue(document, type), "a JSON object");
        } catch (IOException e) {
            throw new InvalidRequestException(describeError(e), e);
        }
    }

    public static <T> T requireField(@Nullable T value, String name) {
        if (value == null) {
            throw new InvalidRequestException(name + " is required");
        }
        return value;
    }

    /** Writes {@code value} and a line feed, and does not flush. */
    public static void writeLine(OutputStream output, Object value) throws IOException {
        try {
            MAPPER.writeValue(output, value);
        } catch (JsonMappingException e) {
            // The failure of a lazy iterator keeps its own status.
            if (e.getCause() instanceof RuntimeException cause) {
                throw cause;
            }
            throw e;
        }
        output.write('\n');
    }

    private static String describeError(IOException error) {
        return switch (error) {
            case UnrecognizedPropertyException e ->
                "unknown field " + formatPath(e) + "; the fields are " + e.getKnownPropertyIds();
            case JsonMappingException e ->
                e.getPath().isEmpty()
                        ? "the body must be one JSON object"
                        : "field " + formatPath(e) + " has an invalid value";
            case JsonProcessingException e -> "the body is not valid JSON: " + e.getOriginalMessage();
            default -> "the body is not valid UTF-8";
        };
    }

    private static String formatPath(JsonMappingException error) {
        return error.getPath().stream()
                .map(step -> step.getFieldName() == null ? Integer.toString(step.getIndex()) : step.getFieldName())
                .collect(Collectors.joining("."));
    }
}
