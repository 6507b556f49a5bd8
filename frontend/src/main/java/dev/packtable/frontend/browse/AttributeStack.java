package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.GitObject;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.TreeEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jgit.attributes.Attribute;
import org.eclipse.jgit.attributes.Attributes;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.util.QuotedString;

/** The {@code .gitattributes} files above the current path of a pre-order walk. See gitattributes(5). Not thread-safe. */
final class AttributeStack {
    private static final int MAX_LINE_BYTES = 2_047;
    private static final int PARSED_BYTES_PER_BYTE = 50;
    private static final Pattern LINE_SYNTAX =
            Pattern.compile("\\s*+(\"(?:[^\"\\\\]|\\\\.)*+\"|[^#!]\\S*+)(.*)", Pattern.DOTALL);
    private static final Pattern ASSIGNMENT = Pattern.compile("[^ \t\r]+");
    private static final Pattern ASSIGNMENT_SYNTAX =
            Pattern.compile("([-!]?+)(?!-|builtin_)([-.\\w]+)(?:=(.*))?", Pattern.DOTALL);
    private static final String MACRO_PREFIX = "[attr]";
    private static final String BYTE_ORDER_MARK = Latin1Strings.fromText("\uFEFF");

    private record Rule(GlobPattern pattern, List<Attribute> attributes) {}

    /** {@code prefix} is the path of the file's directory with its slash, or empty for the root. */
    private record AttributeFile(String prefix, List<Rule> rules, long sizeBytes) {}

    private final StoreObjectReader reader;
    private final Deque<AttributeFile> files = new ArrayDeque<>();
    private final Map<String, List<Attribute>> macros =
            new HashMap<>(Map.of("binary", parseAttributes("-diff -merge -text").orElseThrow()));

    AttributeStack(StoreObjectReader reader) {
        this.reader = reader;
    }

    /** Reads the attribute file of the directory that was last passed to {@link #getAttributes}. */
    void enterDirectory(String path, TreeEntry tree) {
        TreeEntry file = new TreeReader(reader).findEntry(tree, Constants.DOT_GIT_ATTRIBUTES);
        if (!file.isBlob()) {
            return;
        }
        GitObject blob = reader.getObject(file.id());
        List<Rule> rules = new ArrayList<>();
        files.push(new AttributeFile(TreePaths.joinPath(path, ""), rules, blob.getSize()));
        reader.reserveWorkingMemory(PARSED_BYTES_PER_BYTE
                * files.stream().mapToLong(AttributeFile::sizeBytes).sum());
        Arrays.stream(new String(reader.readContent(blob), ISO_8859_1)
                        .replaceFirst("^" + BYTE_ORDER_MARK, "")
                        .split("\r?\n"))
                .filter(line -> line.length() <= MAX_LINE_BYTES)
                .map(LINE_SYNTAX::matcher)
                .filter(Matcher::matches)
                .forEach(line -> parseAttributes(line.group(2))
                        .ifPresent(attributes -> addRule(rules, line.group(1), attributes, path.isEmpty())));
    }

    Attributes getAttributes(String path, boolean isDirectory) {
        while (!files.isEmpty() && !path.startsWith(files.getFirst().prefix())) {
            files.pop();
        }
        Attributes attributes = new Attributes();
        for (AttributeFile file : files) {
            String relativePath = path.substring(file.prefix().length());
            for (Rule rule : file.rules().reversed()) {
                RequestCancellation.checkCancelled();
                if (rule.pattern().matches(relativePath, isDirectory)) {
                    addMissing(attributes, rule.attributes());
                }
            }
        }
        return attributes;
    }

    private void addRule(List<Rule> rules, String pattern, List<Attribute> attributes, boolean isRoot) {
        if (!pattern.startsWith(MACRO_PREFIX)) {
            String glob = pattern.startsWith("\"")
                    ? Latin1Strings.fromText(QuotedString.GIT_PATH.dequote(Latin1Strings.toText(pattern)))
                    : pattern;
            rules.add(new Rule(new GlobPattern(glob), attributes));
        } else if (isRoot) {
            macros.put(pattern.substring(MACRO_PREFIX.length()), attributes);
        }
    }

    /** Adds {@code assignments} and the macros among them, last first, unless an attribute is already decided. */
    private void addMissing(Attributes attributes, List<Attribute> assignments) {
        Deque<Attribute> pending = new ArrayDeque<>(assignments);
        while (!pending.isEmpty()) {
            Attribute attribute = pending.removeLast();
            if (!attributes.containsKey(attribute.getKey())) {
                attributes.put(attribute);
                if (attribute.getState() == Attribute.State.SET) {
                    pending.addAll(macros.getOrDefault(attribute.getKey(), List.of()));
                }
            }
        }
    }

    /** Returns nothing if any name is invalid, since git then ignores the line. */
    private static Optional<List<Attribute>> parseAttributes(String assignments) {
        List<Attribute> attributes = new ArrayList<>();
        for (Matcher token = ASSIGNMENT.matcher(assignments); token.find(); ) {
            Matcher assignment = ASSIGNMENT_SYNTAX.matcher(token.group());
            if (!assignment.matches()) {
                return Optional.empty();
            }
            String name = assignment.group(2);
            attributes.add(
                    switch (assignment.group(1)) {
                        case "-" -> new Attribute(name, Attribute.State.UNSET);
                        case "!" -> new Attribute(name, Attribute.State.UNSPECIFIED);
                        default ->
                            assignment.group(3) == null
                                    ? new Attribute(name, Attribute.State.SET)
                                    : new Attribute(name, assignment.group(3));
                    });
        }
        return Optional.of(attributes);
    }
}
