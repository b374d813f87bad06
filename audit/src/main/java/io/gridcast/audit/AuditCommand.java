package io.gridcast.audit;

import io.gridcast.audit.check.Checker;
import io.gridcast.audit.check.Summary;
import io.gridcast.audit.check.Verdict;
import io.gridcast.audit.commands.CommandScenario;
import io.gridcast.audit.history.BackupPrefix;
import io.gridcast.audit.history.History;
import io.gridcast.audit.history.Phase;
import io.gridcast.audit.recorder.Clock;
import io.gridcast.audit.recorder.Recorder;
import io.gridcast.audit.scenario.Scenario;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.provisioning.backup.Restore;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The audit's command line. It exits with 0 if all promises hold, 1 if not, and 2 on an error. */
@Command(name = "audit/run", mixinStandardHelpOptions = true, scope = CommandLine.ScopeType.INHERIT)
public final class AuditCommand {
  /** The options of a recording. */
  static final class LoadOptions {
    @Option(
        names = "--rate",
        description = "Calls per second and group, between its bursts (default: ${DEFAULT-VALUE}).")
    double ratePerSecond = 100;

    @Option(
        names = "--seed",
        description = "The seed of the load and the attacks (default: ${DEFAULT-VALUE}).")
    long seed = 1;

    @Option(names = "--history", description = "Where to save the history, as gzipped JSON.")
    @Nullable Path historyFile;

    void checkRate() {
      if (!(ratePerSecond >= 1 && ratePerSecond <= 10_000)) {
        throw new IllegalArgumentException("--rate=" + ratePerSecond + " is outside 1..10000");
      }
    }

    History saveHistory(History history) throws IOException {
      if (historyFile != null) {
        history.write(historyFile);
      }
      return history;
    }
  }

  /** Continues a history from the backup that the deployment has restored. */
  static final class RestoreOptions {
    @Option(
        names = "--continue",
        required = true,
        paramLabel = "FILE",
        description = "The history during which the restored backup was taken.")
    Path historyFile = Path.of("");

    @Option(names = "--backup", required = true, paramLabel = "DIR", description = "That backup.")
    Path backupDirectory = Path.of("");

    @Option(
        names = "--backup-start",
        required = true,
        paramLabel = "INSTANT",
        description = "When that backup began.")
    Instant backupStart = Instant.EPOCH;

    History readPrefix() throws IOException {
      return BackupPrefix.selectPrefix(
          History.read(historyFile),
          new Restore(backupDirectory)
              .getIndex().snapshots().stream()
                  .collect(Collectors.toMap(GroupSnapshot::group, GroupSnapshot::lastIndex)),
          ChronoUnit.MICROS.between(Instant.EPOCH, backupStart));
    }
  }

  @Option(
      names = "--moves",
      scope = CommandLine.ScopeType.INHERIT,
      description = "Groups may move between shards.")
  private boolean allowsMoves;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new AuditCommand())
            .setExecutionExceptionHandler(
                (exception, commandLine, parsed) -> {
                  System.err.println("audit: " + exception);
                  return 2;
                })
            .execute(arguments));
  }

  @Command(
      name = "scenario",
      description = "Run a cell on this machine through every fault, and check it.")
  int runScenario(
      @Option(
              names = "--data-dir",
              defaultValue = "/var/tmp",
              paramLabel = "DIR",
              description = "The parent of the cell's directory, which is kept after a failure.")
          Path dataDirectory,
      @Option(
              names = "--negative-control",
              description = "Have 3 replicas lie instead. The check must fail.")
          boolean negativeControl,
      @Option(
              names = "--separate-wormholes",
              description = "Give each wormhole its own bundle, and a TCP link to its host.")
          boolean hasSeparateWormholes,
      @Mixin LoadOptions load)
      throws IOException, InterruptedException {
    load.checkRate();
    Path directory = Files.createTempDirectory(dataDirectory, "gridcast-audit");
    System.err.println("seed=" + load.seed + " directory=" + directory);
    Scenario.Outcome outcome =
        Scenario.runScenario(
            directory, load.ratePerSecond, load.seed, negativeControl, hasSeparateWormholes);
    int exitCode = printVerdict(load.saveHistory(outcome.history()), outcome.failures());
    if (exitCode == 0) {
      FileTrees.deleteTree(directory);
    }
    return exitCode;
  }

  @Command(
      name = "record",
      description = "Load a running deployment while you inject faults, and check it.")
  int recordDeployment(
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "DIR",
              description = "The directory from init or dev.")
          Path directory,
      @Option(
              names = "--duration",
              defaultValue = "60",
              paramLabel = "SECONDS",
              description = "The duration of the load.")
          int durationSeconds,
      @Option(
              names = "--deadline",
              description = "Also check the deadline, after a warm-up of 8 s.")
          boolean deadlinePromised,
      @CommandLine.ArgGroup(exclusive = false) @Nullable RestoreOptions restore,
      @Mixin LoadOptions load)
      throws IOException, InterruptedException {
    load.checkRate();
    try (Recorder recorder =
        new Recorder(Deployment.open(directory), load.ratePerSecond, load.seed)) {
      if (restore != null) {
        recorder.continueHistory(restore.readPrefix());
      }
      recorder.startLoad();
      System.err.println(Instant.now() + " load started; seed=" + load.seed);
      List<Phase> phases =
          List.of(
              waitForPhase("warm-up", 8, false),
              waitForPhase("load", durationSeconds, deadlinePromised));
      return printVerdict(load.saveHistory(recorder.finishRecording(phases)), List.of());
    }
  }

  @Command(
      name = "commands",
      description = "Check commands across a restore, a forced start, a format and replays.")
  int runCommandScenario(
      @Option(
              names = "--data-dir",
              defaultValue = "/var/tmp",
              paramLabel = "DIR",
              description = "The parent of the cell's directory, which is kept after a failure.")
          Path dataDirectory,
      @Option(names = "--seed", defaultValue = "1", description = "The seed of the load.")
          long seed,
      @Option(
              names = "--outages",
              split = ",",
              defaultValue = "RESTART,RESTORE,FORCED_START,FORMAT,REPLAY",
              paramLabel = "OUTAGE",
              description = "Default: ${DEFAULT-VALUE}.")
          List<CommandScenario.Outage> outages)
      throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(dataDirectory, "gridcast-audit");
    System.err.println("seed=" + seed + " directory=" + directory);
    List<String> violations = CommandScenario.runScenario(directory, outages, seed);
    violations.forEach(System.out::println);
    System.out.println(violations.isEmpty() ? "PASSED" : "FAILED");
    if (violations.isEmpty()) {
      FileTrees.deleteTree(directory);
    }
    return violations.isEmpty() ? 0 : 1;
  }

  @Command(name = "check", description = "Check a saved history.")
  int checkFile(@Parameters(paramLabel = "FILE") Path historyFile) throws IOException {
    return printVerdict(History.read(historyFile), List.of());
  }

  private static Phase waitForPhase(String name, int seconds, boolean deadlinePromised)
      throws InterruptedException {
    long startMicros = Clock.readMicros();
    Thread.sleep(seconds * 1000L);
    return new Phase(name, startMicros, Clock.readMicros(), deadlinePromised);
  }

  private int printVerdict(History history, List<String> failures) {
    Verdict verdict = Checker.checkHistory(history, allowsMoves);
    System.out.println(Summary.formatSummary(history));
    System.out.print(verdict.formatTable());
    List<Object> problems = new ArrayList<>(verdict.listViolatedPromises());
    problems.addAll(failures);
    System.out.println(problems.isEmpty() ? "PASSED" : "FAILED: " + problems);
    return problems.isEmpty() ? 0 : 1;
  }
}
