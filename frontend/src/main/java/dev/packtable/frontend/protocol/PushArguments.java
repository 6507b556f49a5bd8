package dev.packtable.frontend.protocol;

import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.RefCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;

/** Collects what a client sends to receive-pack before the pack. Not thread-safe. */
final class PushArguments {
    private static final int MAX_OPTION_COUNT = 1_000;
    private static final int MAX_OPTION_BYTES = 128 << 10;
    /** A push of this many refs succeeds even while large requests hold all request memory. */
    private static final int UNRESERVED_COMMAND_COUNT = 100;
    /** Leaves room for a reason in the ref's report line. The store has its own, lower limit. */
    private static final int MAX_COMMAND_LENGTH = 60_000;

    private final List<RefCommand> commands = new ArrayList<>();
    private final List<String> options = new ArrayList<>();
    private final ClientFormat clientFormat = new ClientFormat();
    private Set<String> capabilities = Set.of();
    private int optionBytes;

    /** After a failure, the getters return what preceded it. */
    void parse(PacketReader reader, IntConsumer memoryReserver) throws IOException {
        for (String line = reader.readLine(); line != null; line = reader.readLine()) {
            // The store accepts a shallow client's push exactly if its history is complete here.
            if (!line.startsWith("shallow ")) {
                parseCommand(line);
                if (commands.size() > UNRESERVED_COMMAND_COUNT) {
                    // The reader has reserved the line. The store copies it into a ref layer and the ref log.
                    memoryReserver.accept(2 * line.length());
                }
            }
        }
        if (commands.isEmpty()) {
            return;
        }
        reader.requireFlush();
        if (capabilities.contains("push-options")) {
            reader.readSection(this::addOption);
        }
    }

    List<RefCommand> getCommands() {
        return commands;
    }

    List<String> getOptions() {
        return options;
    }

    Set<String> getCapabilities() {
        return capabilities;
    }

    ClientFormat getClientFormat() {
        return clientFormat;
    }

    boolean hasPack() {
        return !commands.stream().allMatch(RefCommand::isDelete);
    }

    private void parseCommand(String line) {
        int nulIndex = line.indexOf('\0');
        if (nulIndex >= 0 && commands.isEmpty()) {
            capabilities = ProtocolLines.parseCapabilities(line.substring(nulIndex + 1));
            capabilities.forEach(clientFormat::parseCapability);
        }
        String[] fields = (nulIndex < 0 ? line : line.substring(0, nulIndex)).split(" ", 3);
        if (fields.length < 3 || line.length() > MAX_COMMAND_LENGTH) {
            throw ProtocolLines.createSyntaxError("expected old ID, new ID and ref name, not", line);
        }
        commands.add(new RefCommand(fields[2], clientFormat.parseId(fields[0]), clientFormat.parseId(fields[1])));
    }

    private void addOption(String option) {
        optionBytes += option.length();
        if (options.size() == MAX_OPTION_COUNT || optionBytes > MAX_OPTION_BYTES) {
            throw new InvalidRequestException("a push may have at most " + MAX_OPTION_COUNT + " push options, of "
                    + MAX_OPTION_BYTES + " bytes in all");
        }
        options.add(Latin1Strings.toText(option));
    }
}
