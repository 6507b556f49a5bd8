package dev.packtable.cli.demo;

import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/** Generates the demo's default history, as input for {@code git fast-import}. */
final class SampleHistory {
    private static final int COMMIT_COUNT = 1000;
    private static final int FILE_COUNT = 97;
    private static final int COMMITS_PER_TAG = 250;
    private static final String IDENTITY = "packtable demo <demo@example.com> 1700000000 +0000";

    private SampleHistory() {}

    static String generateHistory() {
        StringBuilder stream = new StringBuilder();
        Map<String, String> contentByPath = new HashMap<>();
        for (int number = 1; number <= COMMIT_COUNT; number++) {
            int fileIndex = number % FILE_COUNT;
            String path = "module-" + fileIndex % 10 + "/file-" + fileIndex + ".txt";
            String content =
                    contentByPath.merge(path, "This line was added by commit " + number + ".\n", String::concat);
            stream.append(formatCommit("refs/heads/main", "", path, content));
            if (number % COMMITS_PER_TAG == 0) {
                stream.append("tag v%d\nfrom refs/heads/main\ntagger %s\n%s"
                        .formatted(number / COMMITS_PER_TAG, IDENTITY, formatData("Release\n")));
            }
        }
        return stream.toString();
    }

    /** Returns a commit on {@code ref}, with HEAD as its parent, that no source repository can already have. */
    static String generateForkCommit(String ref) {
        return formatCommit(ref, "from HEAD^0\n", "packtable-demo.txt", UUID.randomUUID() + "\n");
    }

    private static String formatCommit(String ref, String parentLine, String path, String content) {
        return "commit %s\ncommitter %s\n%s%sM 100644 inline %s\n%s"
                .formatted(ref, IDENTITY, formatData("Update " + path + "\n"), parentLine, path, formatData(content));
    }

    private static String formatData(String asciiText) {
        return "data " + asciiText.length() + "\n" + asciiText;
    }
}
