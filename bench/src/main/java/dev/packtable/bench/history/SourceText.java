package dev.packtable.bench.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.packtable.testkit.pack.ObjectId;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Produces text that compresses and deltifies about as C source code and commit messages do. */
public final class SourceText {
    private static final String[] WORDS = """
            dev ctx buf len flags state priv data addr size count index lock queue page node entry table port irq \
            clk reg mask value status config mode type name list head next init exit probe remove open close read \
            write alloc free get put set clear enable disable start stop reset update check find map unmap sync \
            flush wait wake timer work task cpu mem dma phy mac link ring desc skb sock inode dentry block sector \
            cache pool slot chan event msg hdr cmd req resp err ret offset base limit rate power gpio bus host \
            client driver module handle group level range frame stream codec filter route vlan crypto key hash""".split(" ", -1);

    /** In a template, {@code $} is an identifier, {@code ~} a phrase and {@code ^} a number. */
    private static final String[] TEMPLATES = {
        "\t$->$ = $;\n",
        "\tret = $($, $, ^);\n\tif (ret < 0)\n\t\treturn ret;\n\n",
        "\tif (!$->$)\n\t\treturn -EINVAL;\n",
        "\tstruct $ *$;\n",
        "\tfor (i = 0; i < $->$; i++)\n\t\t$(&$[i]);\n",
        "\treturn 0;\n}\n\nstatic int $(struct $ *$, unsigned int $)\n{\n",
        "\tspin_lock_irqsave(&$->lock, flags);\n\t$($);\n\tspin_unlock_irqrestore(&$->lock, flags);\n",
        "\t/* ~ */\n",
        "\t\tdev_err($->dev, \"~: %d\\n\", ret);\n",
        "\tcase $:\n\t\t$ |= ^;\n\t\tbreak;\n",
    };

    private final String[] identifiers = new String[40];
    private final RandomGenerator random;

    /** Creates the vocabulary of one file. Not thread-safe. */
    public SourceText(RandomGenerator random) {
        this.random = random;
        Arrays.setAll(identifiers, _ -> joinWords(random, 1 + random.nextInt(3), "_"));
    }

    public static String joinWords(RandomGenerator random, int wordCount, String separator) {
        StringBuilder text = new StringBuilder();
        for (int i = 0; i < wordCount; i++) {
            text.append(i == 0 ? "" : separator).append(WORDS[random.nextInt(WORDS.length)]);
        }
        return text.toString();
    }

    /** Returns at least {@code minSize} bytes of lines. The first line has a random 64-bit value, so it is unique. */
    public byte[] createLines(int minSize) {
        StringBuilder text = new StringBuilder("#define ID 0x" + Long.toHexString(random.nextLong()) + "\n");
        while (text.length() < minSize) {
            String template = TEMPLATES[random.nextInt(TEMPLATES.length)];
            for (int i = 0; i < template.length(); i++) {
                switch (template.charAt(i)) {
                    case '$' -> text.append(identifiers[random.nextInt(1 + random.nextInt(identifiers.length))]);
                    case '~' -> text.append(joinWords(random, 2 + random.nextInt(6), " "));
                    case '^' -> text.append(random.nextInt(256));
                    default -> text.append(template.charAt(i));
                }
            }
        }
        return text.toString().getBytes(US_ASCII);
    }

    /** Returns {@code content} with one to three hunks replaced. */
    public byte[] editContent(byte[] content) {
        byte[] result = content;
        for (int hunkCount = 1 + random.nextInt(3); hunkCount > 0; hunkCount--) {
            int start = findLineStart(result, random.nextInt(result.length + 1));
            int end = findLineStart(result, start + (int) (random.nextExponential() * 220));
            byte[] inserted = createLines((int) (random.nextExponential() * 215));
            result = ByteBuffer.allocate(result.length - (end - start) + inserted.length)
                    .put(result, 0, start)
                    .put(inserted)
                    .put(result, end, result.length - end)
                    .array();
        }
        return result;
    }

    /** Returns a commit object with a random author and message. */
    public static byte[] formatCommit(RandomGenerator random, ObjectId tree, List<ObjectId> parents, long epochSecond) {
        StringBuilder text = new StringBuilder("tree " + tree.name() + "\n");
        parents.forEach(parent -> text.append("parent " + parent.name() + "\n"));
        String author = formatIdentity(random.nextInt(1 + random.nextInt(5000)));
        String committer = formatIdentity(random.nextInt(100));
        text.append("author " + author + " " + (epochSecond - random.nextInt(1_000_000)) + " +0100\n");
        text.append("committer " + committer + " " + epochSecond + " +0000\n\n");
        text.append(joinWords(random, 2, ": ") + ": " + joinWords(random, 5, " ") + "\n\n");
        for (int lineCount = 1 + random.nextInt(12); lineCount > 0; lineCount--) {
            text.append(joinWords(random, 12, " ")).append('\n');
        }
        text.append("\nSigned-off-by: " + author + "\nSigned-off-by: " + committer + "\n");
        return text.toString().getBytes(US_ASCII);
    }

    static String formatIdentity(int index) {
        return "Developer " + index + " <developer" + index + "@example.com>";
    }

    private static int findLineStart(byte[] content, int fromIndex) {
        int index = Math.min(fromIndex, content.length);
        while (index > 0 && index < content.length && content[index - 1] != '\n') {
            index++;
        }
        return index;
    }
}
