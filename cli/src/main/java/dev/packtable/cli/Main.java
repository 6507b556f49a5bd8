package dev.packtable.cli;

import static java.util.Objects.requireNonNull;

import dev.packtable.cli.admin.ClusterCommand;
import dev.packtable.cli.admin.LimitCommand;
import dev.packtable.cli.admin.RepositoryCommand;
import dev.packtable.cli.admin.TokenCommand;
import dev.packtable.cli.admin.UsageCommand;
import dev.packtable.cli.admin.VerifyCommand;
import dev.packtable.cli.backup.BackupCommand;
import dev.packtable.cli.config.ByteSize;
import dev.packtable.cli.config.Durations;
import dev.packtable.cli.demo.DemoCommand;
import dev.packtable.cli.node.FrontendCommand;
import dev.packtable.cli.node.StorageCommand;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.Urls;
import dev.packtable.cli.transfer.ExportCommand;
import dev.packtable.cli.transfer.ImportCommand;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryNotFoundException;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point. Exits with 0 on success, 1 on failure and 2 on a usage error. */
@Command(
        name = "packtable",
        description = "Hosts Git repositories on a replicated wide-column table.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.VersionProvider.class,
        usageHelpWidth = 100,
        sortOptions = false,
        scope = CommandLine.ScopeType.INHERIT)
public final class Main {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            StorageCommand.class,
            FrontendCommand.class,
            RepositoryCommand.class,
            VerifyCommand.class,
            TokenCommand.class,
            UsageCommand.class,
            LimitCommand.class,
            ImportCommand.class,
            ExportCommand.class,
            BackupCommand.class);

    private Main() {}

    public static void main(String[] arguments) {
        // Netty's leak detection records a stack trace for a sample of all buffers.
        System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
        System.exit(executeCommand(arguments));
    }

    /** Returns the exit status. */
    public static int executeCommand(String[] arguments) {
        CommandLine commandLine = new CommandLine(new Main());
        selectSubcommands(arguments).forEach(commandLine::addSubcommand);
        return commandLine
                .registerConverter(Duration.class, createConverter(Durations::parse))
                .registerConverter(ByteSize.class, createConverter(ByteSize::parse))
                .registerConverter(RepositoryName.class, createConverter(RepositoryName::new))
                .registerConverter(
                        ObjectFormat.class,
                        createConverter(name -> ObjectFormat.findByName(name)
                                .orElseThrow(() ->
                                        new IllegalArgumentException("the object format must be sha1 or sha256"))))
                .registerConverter(URI.class, createConverter(Urls::parse))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionExceptionHandler((exception, _, _) -> reportFailure(exception))
                .execute(arguments);
    }

    /** Picocli reflects on every registered command at start-up, so only the one that was named is registered. */
    private static List<Class<?>> selectSubcommands(String[] arguments) {
        for (Class<?> type : SUBCOMMANDS) {
            if (arguments.length > 0
                    && requireNonNull(type.getAnnotation(Command.class)).name().equals(arguments[0])) {
                return List.of(type);
            }
        }
        return SUBCOMMANDS;
    }

    private static <T> CommandLine.ITypeConverter<T> createConverter(Function<String, T> parser) {
        return text -> {
            try {
                return parser.apply(text);
            } catch (IllegalArgumentException | InvalidRequestException e) {
                throw new CommandLine.TypeConversionException(e.getMessage());
            }
        };
    }

    /** Prints one line for a failure that the operator can act on. Anything else is a bug, and gets a stack trace. */
    private static int reportFailure(Exception exception) throws Exception {
        Exception failure = exception instanceof UncheckedIOException e ? requireNonNull(e.getCause()) : exception;
        String message = switch (failure) {
            case NoSuchFileException e -> e.getFile() + ": no such file or directory";
            case AccessDeniedException e -> e.getFile() + ": permission denied";
            case FileAlreadyExistsException e -> e.getFile() + ": file exists";
            case CommandException _,
                    IOException _,
                    IllegalArgumentException _,
                    InvalidRequestException _,
                    RepositoryNotFoundException _,
                    UnavailableException _ -> failure.getMessage();
            default -> throw failure;
        };
        System.err.println("packtable: " + message);
        return 1;
    }

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"packtable " + Main.class.getPackage().getImplementationVersion()};
        }
    }
}
