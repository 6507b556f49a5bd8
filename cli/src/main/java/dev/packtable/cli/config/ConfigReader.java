package dev.packtable.cli.config;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.TextFiles;
import dev.packtable.cli.support.Urls;
import dev.packtable.cluster.Address;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.yaml.snakeyaml.error.MarkedYAMLException;

/**
 * Binds a YAML file to a record. A component that is not {@link Optional} is required, an unknown, repeated or empty key
 * is an error, and a relative path starts at the file's directory. An error quotes no value that could be a secret.
 */
public final class ConfigReader {
    private final Path file;
    private final String content;
    private final ObjectMapper mapper;

    private ConfigReader(Path file) throws IOException {
        this.file = file;
        this.content = TextFiles.readString(file);
        Function<String, Path> resolvePath = text -> file.toAbsolutePath().resolveSibling(text);
        this.mapper = YAMLMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .enable(
                        DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES,
                        DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
                .addModule(new Jdk8Module())
                .addModule(new SimpleModule()
                        .addDeserializer(Address.class, new ScalarDeserializer<>(Address::parse))
                        .addDeserializer(ByteSize.class, new ScalarDeserializer<>(ByteSize::parse))
                        .addDeserializer(Duration.class, new ScalarDeserializer<>(Durations::parse))
                        .addDeserializer(URI.class, new ScalarDeserializer<>(Urls::parse))
                        .addDeserializer(Path.class, new ScalarDeserializer<>(resolvePath))
                        .addDeserializer(
                                ReadableFile.class, new ScalarDeserializer<>(resolvePath.andThen(ReadableFile::new)))
                        .addDeserializer(Secret.class, new ScalarDeserializer<>(resolvePath.andThen(Secret::read))))
                .build();
    }

    /**
     * Reads {@code file}.
     *
     * @throws CommandException with the file, line and key of the first error
     */
    public static <T extends Record> T read(Path file, Class<T> type) throws IOException {
        ConfigReader reader = new ConfigReader(file);
        try {
            JsonNode root = reader.mapper.readTree(reader.content);
            if (!root.isObject()) {
                throw new CommandException(file + ":1: expected a mapping of keys to values");
            }
            reader.checkKeys(root, JsonPointer.empty(), reader.mapper.constructType(type));
            return reader.bindRecord(type);
        } catch (JsonProcessingException e) {
            String problem = e.getCause() instanceof MarkedYAMLException syntaxError
                    ? (syntaxError.getProblemMark().getLine() + 1) + ": " + syntaxError.getProblem()
                    : e.getLocation().getLineNr() + ": "
                            + (e instanceof MismatchedInputException
                                    ? "expected one YAML document"
                                    : e.getOriginalMessage());
            throw new CommandException(file + ":" + problem, e);
        }
    }

    /** Runs before binding, which would report a misspelled key as a missing one. */
    private void checkKeys(JsonNode value, JsonPointer key, JavaType type) throws IOException {
        if (type.isReferenceType()) {
            checkKeys(value, key, type.getContentType());
        } else if (type.isCollectionLikeType()) {
            for (int index = 0; index < value.size(); index++) {
                checkKeys(value.path(index), key.appendIndex(index), type.getContentType());
            }
        } else if (type.isRecordType() && value.isObject()) {
            Map<String, JavaType> typeByName = new TreeMap<>();
            mapper.getDeserializationConfig()
                    .introspect(type)
                    .findProperties()
                    .forEach(property -> typeByName.put(property.getName(), property.getPrimaryType()));
            for (Map.Entry<String, JsonNode> child : value.properties()) {
                JsonPointer childKey = key.appendProperty(child.getKey());
                JavaType childType = typeByName.get(child.getKey());
                if (childType == null) {
                    throw new CommandException(formatLocation(childKey) + ": unknown key; expected one of "
                            + String.join(", ", typeByName.keySet()));
                }
                // A template with an unset variable must not turn off an option such as pre_receive_url.
                if (child.getValue().isNull() || "".equals(child.getValue().textValue())) {
                    throw new CommandException(formatLocation(childKey) + ": a value is required"
                            + (childType.isReferenceType() ? "; remove the key to get its default" : ""));
                }
                checkKeys(child.getValue(), childKey, childType);
            }
        }
    }

    private <T> T bindRecord(Class<T> type) throws IOException {
        try {
            return mapper.readValue(content, type);
        } catch (JsonMappingException e) {
            JsonPointer key = JsonPointer.empty();
            for (JsonMappingException.Reference reference : e.getPath()) {
                key = reference.getFieldName() == null
                        ? key.appendIndex(reference.getIndex())
                        : key.appendProperty(reference.getFieldName());
            }
            throw new CommandException(formatLocation(key) + ": " + describeError(e, key), e);
        }
    }

    private String formatLocation(JsonPointer key) throws IOException {
        return key.matches()
                ? file.toString()
                : file + ":" + findLine(key) + ": "
                        + key.toString().substring(1).replace('/', '.');
    }

    private String describeError(JsonMappingException error, JsonPointer key) throws IOException {
        if (error instanceof MismatchedInputException mismatch) {
            JsonNode value = mapper.readTree(content).at(key);
            return value.isMissingNode() || value.isNull()
                    ? "a value is required"
                    : "expected " + describeType(mismatch.getTargetType());
        }
        return error.getCause() == null
                ? error.getOriginalMessage()
                : String.valueOf(error.getCause().getMessage());
    }

    private static String describeType(Class<?> type) {
        if (type == Boolean.class) {
            return "true or false";
        } else if (type == Integer.class) {
            return "an integer";
        } else if (type == String.class) {
            return "a single value";
        }
        return Collection.class.isAssignableFrom(type) ? "a list" : "a mapping";
    }

    /** Returns the line of {@code key} or, if it is absent, that of the mapping that should have it. */
    private int findLine(JsonPointer key) throws IOException {
        try (JsonParser parser = mapper.createParser(content)) {
            while (parser.nextToken() != null) {
                if (parser.getParsingContext().pathAsPointer().equals(key)) {
                    return parser.currentTokenLocation().getLineNr();
                }
            }
        }
        return findLine(key.head());
    }

    private static final class ScalarDeserializer<T> extends JsonDeserializer<T> {
        private final Function<String, T> converter;

        ScalarDeserializer(Function<String, T> converter) {
            this.converter = converter;
        }

        @Override
        public T deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            return converter.apply(context.readValue(parser, String.class));
        }
    }
}
