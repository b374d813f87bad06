package io.gridcast.cli;

import io.gridcast.cli.grid.AlarmCommand;
import io.gridcast.cli.grid.CallCommand;
import io.gridcast.cli.grid.CancelCommand;
import io.gridcast.cli.grid.ControlCommand;
import io.gridcast.cli.grid.DecimalConverter;
import io.gridcast.cli.grid.GatewayCommand;
import io.gridcast.cli.grid.GatewaysCommand;
import io.gridcast.cli.grid.Iec104ServerCommand;
import io.gridcast.cli.grid.OutstationCommand;
import io.gridcast.cli.grid.PendingCommand;
import io.gridcast.cli.grid.PointCommand;
import io.gridcast.cli.grid.PublishCommand;
import io.gridcast.cli.grid.ReadCommand;
import io.gridcast.cli.grid.ServeCommand;
import io.gridcast.cli.grid.StandardOutput;
import io.gridcast.cli.grid.TagCommand;
import io.gridcast.cli.grid.WatchCommand;
import io.gridcast.cli.operations.AuditCommand;
import io.gridcast.cli.operations.BackupCommand;
import io.gridcast.cli.operations.ClientCommand;
import io.gridcast.cli.operations.ColdStartCommand;
import io.gridcast.cli.operations.DashboardCommand;
import io.gridcast.cli.operations.DevCommand;
import io.gridcast.cli.operations.FormatCommand;
import io.gridcast.cli.operations.GroupCommand;
import io.gridcast.cli.operations.HostCommand;
import io.gridcast.cli.operations.ImageCommand;
import io.gridcast.cli.operations.InitCommand;
import io.gridcast.cli.operations.KeyCommand;
import io.gridcast.cli.operations.PlanCommand;
import io.gridcast.cli.operations.RebuildCommand;
import io.gridcast.cli.operations.ReplayCommand;
import io.gridcast.cli.operations.RestoreCommand;
import io.gridcast.cli.operations.StartCommand;
import io.gridcast.cli.operations.StatusCommand;
import io.gridcast.cli.operations.UpgradeCommand;
import io.gridcast.host.ToolCommand;
import io.gridcast.protocol.log.NonBlockingLog;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point of the {@code gridcast} command. Subcommands inherit {@code --help}. */
@Command(
    name = "gridcast",
    description = "Intrusion-tolerant group messaging for power-grid control.",
    version = "gridcast 0.4.0",
    mixinStandardHelpOptions = true,
    usageHelpWidth = 100,
    scope = ScopeType.INHERIT)
public final class GridcastCommand {
  /** The exit code of a command that could not run. */
  public static final int EXIT_ERROR = 2;

  private GridcastCommand() {}

  public static void main(String[] arguments) {
    int exitCode = EXIT_ERROR;
    try {
      NonBlockingLog log = NonBlockingLog.replaceStandardError();
      exitCode = executeCommand(arguments, StandardOutput.open(log::awaitRecentLines));
    } catch (RuntimeException | Error e) { // The JVM would exit with 1, which is an answer.
      System.err.print("gridcast: ");
      e.printStackTrace();
    } finally {
      System.exit(exitCode);
    }
  }

  private static int executeCommand(String[] arguments, StandardOutput output) {
    CommandLine commandLine = createCommandLine(arguments).setOut(output);
    int exitCode = commandLine.execute(arguments);
    if (exitCode == EXIT_ERROR) {
      return exitCode;
    }
    try {
      output.checkFileWrites();
      return exitCode;
    } catch (IOException e) {
      reportError(commandLine, e);
      // A script that took a committed command for a failed one could operate the device again.
      return commandLine.getParseResult().asCommandLineList().stream()
              .anyMatch(command -> command.getCommand() instanceof ControlCommand)
          ? exitCode
          : EXIT_ERROR;
    }
  }

  /** Registers only the subcommand that {@code arguments} names, which shortens the start. */
  public static CommandLine createCommandLine(String... arguments) {
    List<Class<?>> subcommands = listSubcommands();
    List<Class<?>> selected =
        subcommands.stream()
            .filter(type -> arguments.length > 0)
            .filter(type -> type.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    CommandLine commandLine = new CommandLine(new GridcastCommand());
    (selected.isEmpty() ? subcommands : selected).forEach(commandLine::addSubcommand);
    IntegerConverters.registerConverters(commandLine);
    return commandLine
        .registerConverter(double.class, new DecimalConverter())
        .registerConverter(Double.class, new DecimalConverter())
        // Before JDK 18, the default character set replaces non-ASCII text without a UTF-8 locale.
        .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
        .setErr(new PrintWriter(System.err, true, StandardCharsets.UTF_8))
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionStrategy(GridcastCommand::executeLastCommand)
        .setParameterExceptionHandler((error, unused) -> reportError(error.getCommandLine(), error))
        .setExecutionExceptionHandler((error, command, unused) -> reportError(command, error));
  }

  /** Only the last command runs, so an argument of an earlier one would have no effect. */
  private static int executeLastCommand(ParseResult result) {
    for (ParseResult parent = result; parent.hasSubcommand(); parent = parent.subcommand()) {
      if (!parent.matchedArgs().isEmpty()
          && !parent.isUsageHelpRequested()
          && !parent.isVersionHelpRequested()) {
        throw new ParameterException(
            parent.commandSpec().commandLine(),
            "arguments must follow subcommand=" + parent.subcommand().commandSpec().name());
      }
    }
    return new CommandLine.RunLast().execute(result);
  }

  private static List<Class<?>> listSubcommands() {
    List<Class<?>> subcommands = new ArrayList<>();
    // Local cells.
    subcommands.add(DevCommand.class);

    // Clients.
    subcommands.add(PublishCommand.class);
    subcommands.add(ReadCommand.class);
    subcommands.add(ControlCommand.class);
    subcommands.add(CancelCommand.class);
    subcommands.add(PendingCommand.class);
    subcommands.add(PointCommand.class);
    subcommands.add(TagCommand.class);
    subcommands.add(AlarmCommand.class);
    subcommands.add(WatchCommand.class);
    subcommands.add(CallCommand.class);
    subcommands.add(ServeCommand.class);
    subcommands.add(Iec104ServerCommand.class);
    subcommands.add(GatewayCommand.class);
    subcommands.add(GatewaysCommand.class);
    subcommands.add(OutstationCommand.class);

    // Operations.
    subcommands.add(StatusCommand.class);
    subcommands.add(DashboardCommand.class);
    subcommands.add(AuditCommand.class);
    subcommands.add(RebuildCommand.class);
    subcommands.add(ReplayCommand.class);
    subcommands.add(PlanCommand.class);
    subcommands.add(InitCommand.class);
    subcommands.add(FormatCommand.class);
    subcommands.add(StartCommand.class);
    subcommands.add(ClientCommand.class);
    subcommands.add(KeyCommand.class);
    subcommands.add(GroupCommand.class);
    subcommands.add(ImageCommand.class);
    subcommands.add(HostCommand.class);
    subcommands.add(ColdStartCommand.class);
    subcommands.add(UpgradeCommand.class);
    subcommands.add(BackupCommand.class);
    subcommands.add(RestoreCommand.class);

    // Measurement.
    ServiceLoader.load(ToolCommand.class).stream().forEach(tool -> subcommands.add(tool.type()));

    return subcommands;
  }

  private static int reportError(CommandLine command, Exception error) {
    String line = describeError(error).strip().replaceAll("\\s*\\R\\s*", " ");
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + line);
    if (System.getenv("GRIDCAST_DEBUG") != null) {
      error.printStackTrace(command.getErr());
    }
    return EXIT_ERROR;
  }

  private static String describeError(Throwable error) {
    Throwable cause = error.getCause();
    boolean isWrapper =
        error instanceof UncheckedIOException
            || error instanceof CompletionException
            || error instanceof ExecutionException;
    if (isWrapper && cause != null) {
      return describeError(cause);
    }
    String message = Objects.requireNonNullElse(error.getMessage(), error.toString());
    // The message of each of these exceptions is the path alone.
    if (error instanceof NoSuchFileException) {
      return message + ": no such file or directory";
    }
    if (error instanceof AccessDeniedException) {
      return message + ": permission denied";
    }
    return error instanceof FileAlreadyExistsException ? message + ": already exists" : message;
  }
}
