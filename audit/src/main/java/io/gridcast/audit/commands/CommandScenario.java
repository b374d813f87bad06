package io.gridcast.audit.commands;

import io.gridcast.api.StateMachine;
import io.gridcast.audit.scenario.NewImage;
import io.gridcast.grid.message.CommandState;
import io.gridcast.host.Host;
import io.gridcast.host.Isolation;
import io.gridcast.host.LaunchOptions;
import io.gridcast.host.LocalCell;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Takes a cell through each kind of fork under a load of commands, and checks it after each. */
public final class CommandScenario {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(30);
  private static final int PHASE_COMMAND_COUNT = 150;
  private static final int SURVIVING_HOST_COUNT = 3;

  /** What all hosts, or the group, go through. They run in this order. */
  public enum Outage {
    RESTART,
    RESTORE,
    FORCED_START,
    FORMAT,
    REPLAY
  }

  private final Path directory;
  private final CommandHistory history = new CommandHistory();
  private final Set<CommandHistory.Key> withdrawn = new HashSet<>();
  private final List<String> violations = new ArrayList<>();
  private final List<HostBundle> hosts;
  private LocalCell cell;

  private CommandScenario(Path directory) throws IOException, InterruptedException {
    this.directory = directory;
    cell = LocalCell.startNew(directory.resolve("cell"), 1, TIMEOUT);
    hosts = cell.getDeployment().getHostBundles();
  }

  /** Returns the violations of the first outage that has any. */
  public static List<String> runScenario(Path directory, List<Outage> outages, long seed)
      throws IOException, InterruptedException {
    CommandScenario scenario = new CommandScenario(directory);
    try (CommandLoad load = new CommandLoad(directory.resolve("cell"), scenario.history, seed)) {
      scenario.runOutages(outages.stream().distinct().sorted().toList(), load);
      return scenario.violations;
    } finally {
      scenario.cell.close();
    }
  }

  private void runOutages(List<Outage> outages, CommandLoad load)
      throws IOException, InterruptedException {
    load.sendCommands(PHASE_COMMAND_COUNT / 5, TIMEOUT);
    checkCommands(load);
    cell.close();
    for (HostBundle host : hosts) {
      FileTrees.copyTree(host.getWormholeDataDirectory(), getBackup(host, "log"));
      FileTrees.copyTree(host.getReplicasDirectory(), getBackup(host, "replicas"));
    }
    startCell();
    for (Outage outage : outages) {
      boolean hasWithdrawn = runOutage(outage, load);
      if (hasWithdrawn == (outage == Outage.RESTART)) {
        violations.add("outage=" + outage + " hasWithdrawn=" + hasWithdrawn);
      }
      if (!violations.isEmpty()) {
        return;
      }
    }
  }

  /** Returns whether it has withdrawn a confirmed command. */
  private boolean runOutage(Outage outage, CommandLoad load)
      throws IOException, InterruptedException {
    load.sendCommands(PHASE_COMMAND_COUNT, TIMEOUT);
    int initialHistoryNumber = load.readHistoryNumber();
    int initialInvalidationCount = load.getInvalidationCount();
    int initialWithdrawnCount = withdrawn.size();
    int initialBaseCount = history.listNumberBases().size();
    List<Runnable> heldReports = load.takeHeldReports();
    applyOutage(outage);
    load.sendCommands(2 * PHASE_COMMAND_COUNT, TIMEOUT); // These may reuse held reports' numbers.
    heldReports.forEach(Runnable::run);
    load.sendCommands(PHASE_COMMAND_COUNT / 5, TIMEOUT);
    int commandCount = checkCommands(load);
    if (outage == Outage.RESTART
        && (load.readHistoryNumber() != initialHistoryNumber
            || load.getInvalidationCount() != initialInvalidationCount)) {
      violations.add("FALSE_INVALIDATION after a restart");
    }
    boolean hasNewBase = history.listNumberBases().size() > initialBaseCount;
    boolean beginsEpoch = outage == Outage.RESTORE || outage == Outage.FORCED_START;
    if (beginsEpoch && !hasNewBase) {
      violations.add("NUMBER_REUSE after outage=" + outage + " bases=" + history.listNumberBases());
    } else if (!beginsEpoch && hasNewBase) {
      violations.add("NUMBER_JUMP after outage=" + outage + " bases=" + history.listNumberBases());
    }
    System.out.printf(
        "outage=%s commands=%d withdrawn=%d held_reports=%d violations=%d%n",
        outage,
        commandCount,
        withdrawn.size() - initialWithdrawnCount,
        heldReports.size(),
        violations.size());
    return withdrawn.size() > initialWithdrawnCount;
  }

  /** Returns the number of commands that the group has. */
  private int checkCommands(CommandLoad load) throws InterruptedException {
    load.stopSending();
    int historyNumber = load.readHistoryNumber();
    List<CommandState> commands = load.readCommands();
    withdrawn.addAll(history.findWithdrawn(commands));
    long deadlineNanos = System.nanoTime() + DELIVERY_TIMEOUT.toNanos();
    while (!history.findViolations(commands, historyNumber).isEmpty()
        && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(100);
    }
    violations.addAll(history.findViolations(commands, historyNumber));
    return commands.size();
  }

  private void applyOutage(Outage outage) throws IOException, InterruptedException {
    if (outage == Outage.REPLAY) {
      replayGroup(prepareImage());
      return;
    }
    cell.close();
    for (HostBundle host : hosts) {
      if (outage == Outage.FORMAT) {
        FileTrees.deleteTree(host.getStateDirectory());
        Host.formatHost(host);
      } else if (outage == Outage.FORCED_START && host.getSlot() >= SURVIVING_HOST_COUNT) {
        FileTrees.deleteTree(host.getStateDirectory());
      } else if (outage != Outage.RESTART) {
        replaceTree(host.getWormholeDataDirectory(), getBackup(host, "log"));
        replaceTree(host.getReplicasDirectory(), getBackup(host, "replicas"));
      }
    }
    startCell();
    if (outage == Outage.FORCED_START) {
      cell.waitForStatus(
          status ->
              status.hosts().stream()
                  .allMatch(
                      host ->
                          host.status() != null
                              && host.status().cell().log().reachableHosts().size()
                                  == hosts.size()),
          TIMEOUT);
      getAdminClient().forceColdStart();
    }
    cell.waitUntilReady(TIMEOUT);
  }

  private void replayGroup(NewImage image) throws IOException, InterruptedException {
    getAdminClient().pinImage(hosts.get(0).getImageStore().readVerifiedImage(image.digest()), true);
    cell.waitForStatus(
        status ->
            status.hosts().stream()
                .allMatch(
                    host ->
                        host.status() != null
                            && host.status().cell().rollout().pinnedImage().equals(image.digest())),
        TIMEOUT);
    getAdminClient().orderReplay(0);
    cell.waitForStatus(
        status ->
            status.isReady()
                && status
                    .findGroup(0)
                    .orElseThrow()
                    .getApplication()
                    .equals(image.applicationVersion()),
        TIMEOUT);
  }

  private NewImage prepareImage() throws IOException {
    String classFile = RejectingApplication.class.getName().replace('.', '/') + ".class";
    try (InputStream code = CommandScenario.class.getResourceAsStream("/" + classFile)) {
      Map<String, byte[]> entries =
          Map.of(
              classFile,
              Objects.requireNonNull(code).readAllBytes(),
              "META-INF/services/" + StateMachine.class.getName(),
              RejectingApplication.class.getName().getBytes(StandardCharsets.UTF_8));
      Path jar = directory.resolve("rejecting.jar");
      return NewImage.prepareImage(hosts.get(0), jar, entries);
    }
  }

  private void startCell() throws IOException {
    cell = LocalCell.start(cell.getDeployment(), LaunchOptions.DEFAULT, Isolation.createLocal());
  }

  private AdminClient getAdminClient() throws IOException {
    return hosts.get(0).createAdminClient(TIMEOUT);
  }

  private Path getBackup(HostBundle host, String name) {
    return directory.resolve(name + "-" + host.getSlot());
  }

  private static void replaceTree(Path target, Path source) throws IOException {
    FileTrees.deleteTree(target);
    FileTrees.copyTree(source, target);
  }
}
