package dev.packtable.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.support.Json;
import dev.packtable.cli.support.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The file that an export adds to each bare repository, for a later import.
 *
 * @param repository the API's description of it
 * @param incomplete whether no fetch into the directory has succeeded yet
 */
record ExportMetadata(int formatVersion, JsonNode repository, boolean incomplete) {
    private static final int FORMAT_VERSION = 1;
    static final String FILE_NAME = "packtable.json";

    static Optional<ExportMetadata> read(Path gitDirectory) throws IOException {
        Path file = gitDirectory.resolve(FILE_NAME);
        return Files.exists(file)
                ? Optional.of(Json.readVersionedFile(file, FORMAT_VERSION, ExportMetadata.class))
                : Optional.empty();
    }

    static void write(Path gitDirectory, JsonNode repository, boolean incomplete) throws IOException {
        PrivateFiles.writeString(
                gitDirectory.resolve(FILE_NAME),
                Json.format(new ExportMetadata(FORMAT_VERSION, repository, incomplete)));
    }

    String getPoolId() {
        return ApiClient.getPoolId(repository);
    }

    /** Returns the repository's ID, which an export of release 0.1.0 lacks. */
    Optional<String> findId() {
        return Optional.ofNullable(repository.path("id").textValue());
    }
}
