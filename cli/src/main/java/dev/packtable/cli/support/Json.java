package dev.packtable.cli.support;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Path;

/** The JSON conventions of the REST API, {@code cluster.json} and {@code --json} output. */
public final class Json {
    public static final ObjectMapper MAPPER = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private Json() {}

    /** Reads a file whose {@code format_version} field must be {@code expectedVersion}. */
    public static <T> T readVersionedFile(Path file, int expectedVersion, Class<T> type) throws IOException {
        try {
            JsonNode content = MAPPER.readTree(TextFiles.readString(file));
            int version = content.path("format_version").asInt();
            if (version != expectedVersion) {
                throw new CommandException(file + " has format_version " + version + "; expected " + expectedVersion);
            }
            return MAPPER.treeToValue(content, type);
        } catch (JsonParseException e) {
            // The parser's message quotes the input, which can hold a token.
            throw new CommandException(file + ":" + e.getLocation().getLineNr() + ": invalid JSON", e);
        } catch (JsonProcessingException e) {
            throw new CommandException(file + ": " + e.getOriginalMessage(), e);
        }
    }

    public static String format(Object value) throws IOException {
        return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value);
    }
}
