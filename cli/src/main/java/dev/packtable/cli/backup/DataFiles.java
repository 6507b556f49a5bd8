package dev.packtable.cli.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.support.Json;
import dev.packtable.cli.support.PrivateFiles;
import dev.packtable.cli.transfer.Jobs;
import dev.packtable.frontend.request.Latin1Strings;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.codec.digest.DigestUtils;

/** The content-addressed files of a backup. Thread-safe. A file appears complete, and is durable once its write returns. */
record DataFiles(Path root, Path temporaryDirectory) {
    private static final int BUFFER_BYTES = 256 << 10;

    DataFile writeFile(String extension, Jobs.Action<OutputStream> writer) throws IOException, InterruptedException {
        Path temporaryFile = Files.createTempFile(temporaryDirectory, null, null);
        try {
            MessageDigest digest = DigestUtils.getSha256Digest();
            try (OutputStream output = new BufferedOutputStream(
                    new DigestOutputStream(Files.newOutputStream(temporaryFile), digest), BUFFER_BYTES)) {
                writer.accept(output);
            }
            DataFile file =
                    new DataFile(HexFormat.of().formatHex(digest.digest()), Files.size(temporaryFile), extension);
            Path parent =
                    PrivateFiles.createDirectories(requireNonNull(getPath(file).getParent()));
            if (!isIntact(file)) {
                PrivateFiles.syncPath(temporaryFile);
                Files.move(temporaryFile, getPath(file), StandardCopyOption.ATOMIC_MOVE);
            }
            PrivateFiles.syncPath(parent);
            PrivateFiles.syncPath(requireNonNull(parent.getParent()));
            return file;
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    /** Stores {@code text} compressed. Each {@code char} is one byte. */
    DataFile writeText(String text) throws IOException, InterruptedException {
        return writeText(writer -> writer.write(text));
    }

    DataFile writeText(Jobs.Action<Writer> source) throws IOException, InterruptedException {
        return writeFile("gz", output -> {
            try (Writer writer = new OutputStreamWriter(new GZIPOutputStream(output), ISO_8859_1)) {
                source.accept(writer);
            }
        });
    }

    String readText(DataFile file) throws IOException {
        try (InputStream input = openText(file)) {
            return new String(input.readAllBytes(), ISO_8859_1);
        }
    }

    /** Returns the decompressed bytes of {@code file}, or throws if it is damaged. */
    InputStream openText(DataFile file) throws IOException {
        return new GZIPInputStream(
                Files.newInputStream(verifyDigest(file)), Math.clamp(file.sizeBytes(), 1, BUFFER_BYTES));
    }

    DataFile writeJson(Object value) throws IOException, InterruptedException {
        return writeText(Latin1Strings.fromText(Json.format(value)));
    }

    JsonNode readJson(DataFile file) throws IOException {
        return Json.MAPPER.readTree(Latin1Strings.toText(readText(file)));
    }

    private void verifySize(DataFile file) throws IOException {
        try {
            long sizeBytes = Files.size(getPath(file));
            if (sizeBytes != file.sizeBytes()) {
                throw new DamagedBackupException(
                        getPath(file), "has " + sizeBytes + " bytes instead of " + file.sizeBytes());
            }
        } catch (NoSuchFileException e) {
            throw new DamagedBackupException(getPath(file), "is missing");
        }
    }

    /** Returns the path of {@code file}, or throws if it is damaged. */
    Path verifyDigest(DataFile file) throws IOException {
        verifySize(file);
        if (!computeDigest(getPath(file), file.sizeBytes()).equals(file.digest())) {
            throw new DamagedBackupException(getPath(file), "does not match its SHA-256");
        }
        return getPath(file);
    }

    /** Most files are far smaller than a full buffer. */
    static String computeDigest(Path path, long sizeBytes) throws IOException {
        try (InputStream input =
                new BufferedInputStream(Files.newInputStream(path), Math.clamp(sizeBytes, 1, BUFFER_BYTES))) {
            return DigestUtils.sha256Hex(input);
        }
    }

    /** Ignores files that no backup wrote. */
    List<DataFile> listFiles() throws IOException {
        try (Stream<Path> paths = Files.walk(root.resolve("data"), FileVisitOption.FOLLOW_LINKS)) {
            return paths.flatMap(path -> DataFile.tryParse(root.relativize(path).toString()).stream())
                    .toList();
        }
    }

    void deleteFile(DataFile file) throws IOException {
        Files.delete(getPath(file));
    }

    private boolean isIntact(DataFile file) throws IOException {
        try {
            verifyDigest(file);
            return true;
        } catch (DamagedBackupException e) {
            return false;
        }
    }

    private Path getPath(DataFile file) {
        return root.resolve(file.toString());
    }
}
