package dev.packtable.frontend.protocol;

import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.VisibleRefs;
import dev.packtable.store.Deepen;
import dev.packtable.store.FetchRequest;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectFilter;
import dev.packtable.store.ObjectId;
import dev.packtable.store.Ref;
import dev.packtable.store.Repository;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;

/** Collects the arguments of a fetch, which both protocol versions spell alike. Not thread-safe. */
final class FetchArguments {
    private static final int MAX_DEEPEN_NOT_COUNT = 1_000;
    private static final int MAX_URI_PROTOCOL_COUNT = 16;
    private static final String AGENT_PREFIX = "agent=";

    private final Supplier<Grant> grantSupplier;
    private final ClientFormat clientFormat;
    private final Set<String> flags = new HashSet<>();
    private final List<ObjectId> wants = new ArrayList<>();
    private final List<ObjectId> shallowIds = new ArrayList<>();
    private final List<String> excludedRefNames = new ArrayList<>();
    private ObjectFilter filter = ObjectFilter.NONE;
    private List<String> uriProtocols = List.of();
    private int depth;
    private String agent = "";
    private OptionalLong sinceEpochSeconds = OptionalLong.empty();

    FetchArguments(Supplier<Grant> grantSupplier, ClientFormat clientFormat) {
        this.clientFormat = clientFormat;
        this.grantSupplier = grantSupplier;
    }

    void parseLine(String line) {
        String argument = ProtocolLines.getArgument(line);
        switch (ProtocolLines.getKeyword(line)) {
            case "want" -> parseWant(argument);
            case "shallow" -> shallowIds.add(clientFormat.parseId(argument));
            case "deepen" -> depth = (int) ProtocolLines.parseNumber("deepen", argument, 1, Integer.MAX_VALUE);
            case "deepen-since" ->
                sinceEpochSeconds =
                        OptionalLong.of(ProtocolLines.parseNumber("deepen-since", argument, 0, Long.MAX_VALUE));
            case "deepen-not" -> excludedRefNames.add(argument);
            case "packfile-uris" -> uriProtocols = List.of(argument.split(",", MAX_URI_PROTOCOL_COUNT));
            case "filter" -> filter = FilterParser.parseFilter(argument);
            case "thin-pack", "ofs-delta", "include-tag", "no-progress", "deepen-relative", "wait-for-done", "done" ->
                flags.add(line);
            default -> throw ProtocolLines.createSyntaxError("unexpected line", line);
        }
    }

    /** Takes a capability with a value: from the first want in protocol v0, and from before the arguments in v2. */
    void parseCapability(String capability) {
        clientFormat.parseCapability(capability);
        if (capability.startsWith(AGENT_PREFIX)) {
            agent = capability.substring(AGENT_PREFIX.length());
        }
    }

    /** Returns the capabilities of protocol v0, or the arguments without a value of protocol v2. */
    Set<String> getFlags() {
        return flags;
    }

    List<ObjectId> getWants() {
        return wants;
    }

    /** Returns the URL schemes from which the client can download a static pack. */
    List<String> getUriProtocols() {
        return uriProtocols;
    }

    boolean isDeepening() {
        return depth > 0 || hasRevisionLimit();
    }

    boolean isClientShallow() {
        return !shallowIds.isEmpty();
    }

    FetchRequest createRequest(Repository repository, Collection<ObjectId> haves) {
        return new FetchRequest(
                wants,
                List.copyOf(haves),
                shallowIds,
                createDeepen(repository),
                filter,
                flags.contains("thin-pack"),
                flags.contains("ofs-delta"),
                flags.contains("include-tag"),
                // go-git names its shallow commits only in a fetch that has a depth.
                !isDeepening() && !isClientShallow() && agent.startsWith("go-git/"));
    }

    private void parseWant(String argument) {
        wants.add(clientFormat.parseId(ProtocolLines.getKeyword(argument)));
        if (wants.size() == 1) {
            flags.addAll(ProtocolLines.parseCapabilities(ProtocolLines.getArgument(argument)));
            flags.forEach(this::parseCapability);
        }
    }

    private boolean hasRevisionLimit() {
        return sinceEpochSeconds.isPresent() || !excludedRefNames.isEmpty();
    }

    private Deepen createDeepen(Repository repository) {
        if (!hasRevisionLimit()) {
            return depth == 0 ? new Deepen.None() : new Deepen.ByDepth(depth, flags.contains("deepen-relative"));
        } else if (depth > 0) {
            throw new InvalidRequestException("deepen cannot be combined with deepen-since or deepen-not");
        } else if (excludedRefNames.size() > MAX_DEEPEN_NOT_COUNT) {
            throw new InvalidRequestException("a fetch may have at most " + MAX_DEEPEN_NOT_COUNT + " deepen-not lines");
        }
        return new Deepen.ByRevisions(
                sinceEpochSeconds.orElse(0),
                excludedRefNames.stream()
                        .map(name -> resolveExcludedRef(repository, name))
                        .toList());
    }

    private ObjectId resolveExcludedRef(Repository repository, String name) {
        List<Ref> matches = new VisibleRefs(repository, grantSupplier.get()).expandName(name);
        if (matches.size() != 1) {
            throw ProtocolLines.createSyntaxError(
                    matches.isEmpty() ? "deepen-not is not a ref:" : "ambiguous deepen-not", name);
        }
        return matches.getFirst().id();
    }
}
