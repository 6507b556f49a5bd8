package dev.packtable.system;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Random;

/** The dimensions of a generated repository. Each version appends to every file. */
record RepositoryShape(int fileCount, int fileBytes, int versionCount, int treeDepth, int refCount, int forkCount) {
    private static final int FILES_PER_DIRECTORY = 2_000;

    /** What a file's version counts as, at least, against the size of the content. */
    private static final int MIN_COUNTED_BYTES = 400;

    /** Returns a shape that spends about {@code contentBytes} on a random mix of files, their size and versions. */
    static RepositoryShape generate(Random random, int contentBytes) {
        int fileBytes = nextLogUniform(random, 16, contentBytes / 4);
        int blobCount = contentBytes / Math.max(MIN_COUNTED_BYTES, fileBytes);
        int versionCount = nextLogUniform(random, 2, Math.min(blobCount, 60));
        return new RepositoryShape(
                blobCount / versionCount,
                fileBytes,
                versionCount,
                nextLogUniform(random, 1, 200),
                nextLogUniform(random, 1, contentBytes / 256),
                nextLogUniform(random, 1, 30));
    }

    /** Returns {@code max} itself one time in five, since crashes are at the extremes. */
    static int nextLogUniform(Random random, int min, int max) {
        return (int) Math.round(min * Math.pow((double) max / min, Math.min(1, random.nextDouble(1.25))));
    }

    String getPath(int fileIndex) {
        return (fileIndex == 0 ? "d/".repeat(treeDepth) : fileIndex / FILES_PER_DIRECTORY + "/") + fileIndex;
    }

    /** Returns the history of {@code main}, as input of git-fast-import(1). */
    byte[] encodeHistory(long seed) {
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        for (int version = 0; version < versionCount; version++) {
            stream.writeBytes("commit refs/heads/main\ncommitter A <a@example.com> %d +0000\ndata 0\n"
                    .formatted(GitObjects.START_TIME + version)
                    .getBytes(US_ASCII));
            Random random = new Random(seed);
            byte[] content = new byte[fileBytes + (fileBytes / 4 / versionCount + 1) * versionCount];
            int size = fileBytes + (content.length - fileBytes) / versionCount * version;
            for (int i = 0; i < fileCount; i++) {
                random.nextBytes(content);
                stream.writeBytes(("M 644 inline " + getPath(i) + "\ndata " + size + "\n").getBytes(US_ASCII));
                stream.writeBytes(Arrays.copyOf(content, size));
            }
        }
        return stream.toByteArray();
    }
}
