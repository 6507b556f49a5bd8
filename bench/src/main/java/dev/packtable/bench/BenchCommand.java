package dev.packtable.bench;

import dev.packtable.bench.api.TimeApiCommand;
import dev.packtable.bench.distributed.LoadCommand;
import dev.packtable.chaos.ChaosCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/packtable-bench}. */
@Command(
        name = "packtable-bench",
        description = "Generates Git histories, and measures packtable beside stock git.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        scope = ScopeType.INHERIT,
        subcommands = {
            GenerateCommand.class,
            RunCommand.class,
            LoadCommand.class,
            PlotCommand.class,
            TimeApiCommand.class,
            ChaosCommand.class
        })
public final class BenchCommand {
    private BenchCommand() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new BenchCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler(BenchCommand::handleException)
                .execute(arguments));
    }

    /** Reports an option that is out of range as a usage error, without a stack trace. */
    private static int handleException(Exception exception, CommandLine command, CommandLine.ParseResult unused)
            throws Exception {
        if (exception.getClass() != IllegalArgumentException.class) {
            throw exception;
        }
        command.getErr().println("packtable-bench: " + exception.getMessage());
        return CommandLine.ExitCode.USAGE;
    }
}
