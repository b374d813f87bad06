package io.gridcast.host;

import io.gridcast.monitoring.status.LauncherReport;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.process.AuditLog;
import io.gridcast.wormhole.process.BoundedFile;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one wormhole, and keeps its keys current. Thread-safe. */
final class WormholeLauncher {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration MIN_RESTART_INTERVAL = Duration.ofSeconds(1);
  private static final Duration AUDIT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);
  private static final long MAX_LOG_BYTES = 8 << 20;

  private final HostBundle bundle;
  private final LaunchOptions options;
  private final Isolation isolation;
  private final AdminClient adminClient;
  private final ActiveKeys activeKeys;
  private final WormholeConfig config;
  private final @Nullable WormholeSandbox wormholeSandbox;

  /** Null while it is stopped. */
  private @Nullable Process wormhole;

  /** Whether the last wormhole that was started answered or exited within the timeout. */
  private CompletableFuture<Boolean> startup = CompletableFuture.completedFuture(true);

  /** Ends when the output of the last wormhole that was started is in the audit log. */
  private volatile CompletableFuture<Void> auditCopy = CompletableFuture.completedFuture(null);

  WormholeLauncher(
      HostBundle bundle, LaunchOptions options, Isolation isolation, AdminClient adminClient)
      throws IOException {
    this.bundle = bundle;
    this.options = options;
    this.isolation = isolation;
    this.adminClient = adminClient;
    activeKeys = new ActiveKeys(bundle, ActiveKeys.selectStartKeys(bundle), options.log());
    config = HostConfigurator.writeWormholeConfig(bundle);
    wormholeSandbox = isolation.isSandboxed() ? new WormholeSandbox(bundle, config) : null;
  }

  void startTasks(PeriodicTasks tasks) {
    tasks.repeatTask(ActiveKeys.POLL_INTERVAL, () -> activeKeys.updateKeys(adminClient));
    tasks.repeatTask(WormholeSandbox.POLL_INTERVAL, this::restoreWormholeDirectories);
    tasks.repeatTask(REPORT_INTERVAL, this::publishReport);
  }

  /** Starts the wormhole unless it is running, and returns at once. */
  synchronized void start() throws IOException {
    if (wormhole != null && wormhole.isAlive()) {
      return;
    }
    Path logFile = getLogFile();
    if (Files.exists(logFile) && Files.size(logFile) > MAX_LOG_BYTES) {
      Files.move(logFile, Path.of(logFile + ".1"), StandardCopyOption.REPLACE_EXISTING);
    }
    List<String> command = new ArrayList<>(isolation.getWormholePrefix(bundle));
    Path configFile = HostConfigurator.getConfigFile(bundle);
    if (wormholeSandbox == null) {
      command.addAll(
          JavaCommands.createWormholeCommand(
              options, JavaCommands.listWormholeClassPath(options), configFile));
    } else {
      wormholeSandbox.prepareFiles();
      command.addAll(wormholeSandbox.createCommand(options, configFile));
    }
    Process process =
        ChildProcesses.startProcess(
            new ProcessBuilder(command)
                .directory(bundle.getLogDirectory().toFile())
                .redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile())));
    wormhole = process;
    Consumer<String> otherOutput = new BoundedFile(logFile, Long.MAX_VALUE)::appendLine;
    auditCopy =
        auditCopy.thenRunAsync(
            () ->
                AuditLog.copyEvents(
                    process.getInputStream(), bundle.getLogDirectory(), otherOutput),
            Host::startDaemonThread);
    startup = CompletableFuture.supplyAsync(() -> finishStartup(process), Host::startDaemonThread);
    if (options.restartWormhole()) {
      scheduleRestart(process);
    }
    Files.writeString(bundle.getPidFile(), Long.toString(process.pid()));
  }

  /** Waits until the wormhole answers, or throws with its last line of output if it exits. */
  void waitUntilStarted() throws IOException {
    Process process;
    CompletableFuture<Boolean> pendingStartup;
    synchronized (this) {
      process = Objects.requireNonNull(wormhole, "the host is stopped");
      pendingStartup = startup;
    }
    if (!pendingStartup.join()) {
      throw new IOException(
          "%s: the wormhole did not answer in %s s; see %s"
              .formatted(bundle.host().name(), START_TIMEOUT.toSeconds(), getLogFile()));
    }
    if (!process.isAlive()) {
      String lastLine = "";
      try (var lines = Files.lines(getLogFile(), StandardCharsets.ISO_8859_1)) {
        lastLine = lines.filter(line -> !line.startsWith("\t")).reduce(lastLine, (a, b) -> b);
      }
      throw new IOException(describeExit(process) + ": " + lastLine);
    }
  }

  synchronized Optional<ProcessHandle> findProcess() {
    return Optional.ofNullable(wormhole).filter(Process::isAlive).map(Process::toHandle);
  }

  /** Cancels any restart, and returns the process that the caller must kill. */
  synchronized Optional<ProcessHandle> detachProcess() {
    Optional<ProcessHandle> process = findProcess();
    wormhole = null;
    return process;
  }

  /** Call it after the kill. It gives up on a disk that hangs. */
  void waitForAuditLog() {
    ChildProcesses.waitUntil(auditCopy::isDone, AUDIT_TIMEOUT);
  }

  HostBundle getBundle() {
    return bundle;
  }

  WormholeConfig getConfig() {
    return config;
  }

  AdminClient getAdminClient() {
    return adminClient;
  }

  Path getLogFile() {
    return bundle.getLogDirectory().resolve("wormhole.log");
  }

  private void publishReport() throws IOException {
    Optional<ProcessHandle> process = findProcess();
    if (process.isPresent()) {
      new LauncherReport(List.of(), UdpDrops.readDropCount(process.get().pid()))
          .publishReport(bundle);
    }
  }

  private void restoreWormholeDirectories() throws IOException {
    Optional<ProcessHandle> process = findProcess();
    if (wormholeSandbox != null && process.isPresent()) {
      wormholeSandbox.restoreDirectories(process.get());
    }
  }

  /**
   * Raises the priority only now: at real-time priority, the JVM's start would starve the kernel
   * thread that completes disk requests, for all that share the machine.
   */
  private boolean finishStartup(Process process) {
    boolean isInTime =
        ChildProcesses.waitUntil(() -> !process.isAlive() || isAnswering(), START_TIMEOUT);
    Optional<String> failure;
    try {
      failure = process.isAlive() ? isolation.raisePriority(process.pid()) : Optional.empty();
    } catch (IOException e) {
      failure = Optional.of(e.toString());
    }
    if (failure.isPresent() && process.isAlive()) {
      options
          .log()
          .accept(
              "warning: "
                  + bundle.host().name()
                  + " runs without real-time priority: "
                  + failure.get());
    }
    return isInTime;
  }

  private boolean isAnswering() {
    try {
      adminClient.getStatus();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // restartWormhole reports its own failures.
  private void scheduleRestart(Process process) {
    CompletableFuture<Void> earliestRestart =
        new CompletableFuture<Void>()
            .completeOnTimeout(null, MIN_RESTART_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    process.onExit().runAfterBothAsync(earliestRestart, () -> restartWormhole(process));
  }

  @SuppressWarnings("ReferenceEquality") // A stop or a start in the meantime cancels the restart.
  private synchronized void restartWormhole(Process exited) {
    if (wormhole != exited) {
      return;
    }
    options.log().accept(describeExit(exited) + "; restarting it (output: " + getLogFile() + ")");
    try {
      start();
    } catch (IOException e) {
      options.log().accept(bundle.host().name() + ": the restart failed: " + e.getMessage());
      scheduleRestart(exited);
    }
  }

  private String describeExit(Process process) {
    return bundle.host().name() + ": the wormhole exited with code=" + process.exitValue();
  }
}
