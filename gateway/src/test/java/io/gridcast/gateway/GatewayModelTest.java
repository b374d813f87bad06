package io.gridcast.gateway;

import static io.gridcast.gateway.ScriptedOutstation.createAsdu;
import static io.gridcast.gateway.ScriptedOutstation.createTimeTag;
import static io.gridcast.gateway.ScriptedOutstation.decodeAddress;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.Command.Action;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.GatewayOrigin;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two gateways serve each kind of outstation under seeded faults. Threads and time are real, so a
 * seed fixes the faults and the workload, but not their interleaving. {@code -Dgateway.seed=N} and
 * {@code -Dgateway.steps=N} select other runs.
 */
class GatewayModelTest {
  private static final long SEED = Long.getLong("gateway.seed", 104);
  private static final int STEP_COUNT = Integer.getInteger("gateway.steps", 500);
  private static final long STEP_MILLIS = 25;

  /** Each of its alarms has the next number. */
  private static final int COUNTER = 500;

  private static final int ALARM_SWITCH = 501;
  private static final int PLAIN_SWITCH = 7;

  private enum EventQueue {
    NONE,
    SHARED,
    PER_CONNECTION
  }

  /**
   * @param isExtended adds repeated commands, select-before-operate and a limit on the uplink's
   *     rate to the same faults
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(600)
  void keepsAlarmsCommandsAndValuesUnderFaults(boolean isExtended) throws Exception {
    System.out.println("seed=" + SEED);
    List<Callable<Void>> runs = new ArrayList<>();
    for (EventQueue queue : EventQueue.values()) {
      for (boolean hasTimeTags : new boolean[] {false, true}) {
        runs.add(new ModelRun(queue, hasTimeTags, isExtended, SEED * 6 + runs.size()));
      }
    }
    ExecutorService executor = Executors.newFixedThreadPool(runs.size());
    try {
      for (Future<Void> run : executor.invokeAll(runs)) {
        run.get();
      }
    } finally {
      executor.shutdownNow();
    }
  }

  private static final class ModelRun extends ScriptedGatewayFixture implements Callable<Void> {
    private final EventQueue queue;
    private final boolean hasTimeTags;
    private final boolean isExtended;
    private final Random random;
    private final CommandModel commandModel = new CommandModel();
    private final String label;
    private final Map<Integer, Integer> image =
        new ConcurrentHashMap<>(Map.of(COUNTER, 0, ALARM_SWITCH, 0, PLAIN_SWITCH, 0));
    private final List<ScriptedOutstation> ports = new ArrayList<>();
    private final GatewayProcess[] gateways = new GatewayProcess[2];
    private final int[] repairSteps = new int[2];
    private final Closeable[] cutConnections = {() -> {}, () -> {}};
    private int commandCount;
    private long eventCount;
    private long advancedAtNanos = System.nanoTime();

    ModelRun(EventQueue queue, boolean hasTimeTags, boolean isExtended, long seed) {
      this.isExtended = isExtended;
      if (isExtended) {
        confirmationTimeout = Duration.ofSeconds(5);
      }
      this.queue = queue;
      this.hasTimeTags = hasTimeTags;
      random = new Random(seed);
      label =
          "seed="
              + seed / 6
              + ", queue="
              + queue
              + ", hasTimeTags="
              + hasTimeTags
              + ", isExtended="
              + isExtended;
    }

    @Override
    public Void call() throws Exception {
      startOutstation();
      ports.add(outstation);
      if (queue == EventQueue.PER_CONNECTION) {
        ports.add(new ScriptedOutstation(outstation.commands));
      }
      try {
        ports.forEach(this::configurePort);
        startGateway(0);
        startGateway(1);
        waitUntilSettled();
        for (int step = 0; step < STEP_COUNT; step++) {
          runStep(step);
          Thread.sleep(STEP_MILLIS);
        }
        repairGateway(0);
        repairGateway(1);
        waitUntilSettled();
        issueNextCommand();
        changePoint(COUNTER);
        waitUntilSettled();
        waitUntilCommandSucceeds();
        checkAlarms();
        checkCommands();
      } finally {
        stopAll();
        ports.get(ports.size() - 1).close();
      }
      return null;
    }

    private void configurePort(ScriptedOutstation port) {
      port.sendWindow = 12;
      port.buffersEvents = queue != EventQueue.NONE;
      port.interrogationResponder =
          () ->
              image.keySet().stream()
                  .map(address -> createAsdu(7, 20, address, encodeValue(address)))
                  .toList();
      port.responder = command -> CommandModel.createResponses(port.commands, command, isExtended);
    }

    private void startGateway(int index) {
      gateways[index] =
          new GatewayProcess(
              ports.get(index % ports.size()).getPort(),
              process -> process.uplink.timeoutMillis = 4_000);
    }

    private void runStep(int step) throws IOException {
      advanceAgreedTime();
      changePoint(List.of(COUNTER, COUNTER, ALARM_SWITCH, PLAIN_SWITCH).get(random.nextInt(4)));
      if (random.nextInt(8) == 0) {
        issueNextCommand();
        if (isExtended) {
          issueFurtherCommands();
        }
      }
      for (int index = 0; index < gateways.length; index++) {
        if (step == repairSteps[index]) {
          repairGateway(index);
        }
      }
      int index = random.nextInt(2);
      if (random.nextInt(20) == 0 && step >= repairSteps[index]) {
        repairSteps[index] = step + 1 + injectFault(index);
      }
    }

    /** Returns the fault's duration in steps. */
    private int injectFault(int index) throws IOException {
      GatewayProcess process = gateways[index];
      Random faults = new Random(random.nextLong());
      switch (random.nextInt(9)) {
        case 0 -> {
          process.killProcess();
          startGateway(index);
        }
        case 1 -> {
          process.uplink.isCut = true;
          return random.nextInt(240);
        }
        case 2 -> {
          process.uplink.delayMillis = 20L + random.nextInt(200);
          process.uplink.transmissionMillis = isExtended ? 2 * STEP_MILLIS : 0;
        }
        case 3 -> process.refusedUpdates = update -> faults.nextInt(5) == 0;
        case 4 -> process.failingUpdates = update -> faults.nextInt(20) == 0;
        case 5 -> process.unansweredUpdates = update -> faults.nextInt(20) == 0;
        case 6 -> ports.get(index % ports.size()).closeConnection();
        case 7 -> cutConnections[index] = ports.get(index % ports.size()).cutConnection();
        default -> {
          process.gateway.close();
          startGateway(index);
        }
      }
      return random.nextInt(40);
    }

    private void repairGateway(int index) throws IOException {
      cutConnections[index].close();
      GatewayProcess process = gateways[index];
      process.uplink.isCut = false;
      process.uplink.delayMillis = 0;
      process.uplink.transmissionMillis = 0;
      process.refusedUpdates = update -> false;
      process.failingUpdates = update -> false;
      process.unansweredUpdates = update -> false;
    }

    private void changePoint(int address) {
      synchronized (ports.get(0)) {
        synchronized (ports.get(ports.size() - 1)) {
          image.compute(address, (unused, value) -> address == COUNTER ? value + 1 : 1 - value);
          String timeTag = hasTimeTags ? createTimeTag(++eventCount) : "";
          String event =
              createAsdu(hasTimeTags ? 33 : 7, 3, address, encodeValue(address) + timeTag);
          ports.forEach(port -> port.sendEvents(event));
        }
      }
    }

    /** Its address is its number. */
    private void issueNextCommand() {
      issueModelCommand(commandCount + 1, Action.DIRECT_OPERATE);
    }

    /** Repeats the last command, or selects and operates its point. */
    private void issueFurtherCommands() {
      int address = commandCount;
      switch (random.nextInt(4)) {
        case 0 -> issueModelCommand(address, Action.DIRECT_OPERATE);
        case 1 -> {
          // The monitor keeps the select's result, which may end the selection, behind the operate.
          synchronized (this) {
            issueModelCommand(address + 1, Action.SELECT);
            issueModelCommand(address + 1, Action.OPERATE);
          }
        }
        default -> {}
      }
    }

    private void issueModelCommand(int address, Action action) {
      advanceAgreedTime();
      Command command = new Command(3, PointId.ofNumber(address), action, Command.Type.SINGLE, 1);
      commandCount++;
      commandModel.addCommand(command);
      issueCommand(command);
    }

    /** A gateway that reports each result as unknown would pass the other checks. */
    private void waitUntilCommandSucceeds() throws InterruptedException {
      int firstCount = commandCount;
      while (findResult(commandCount).status() != Status.SUCCEEDED) {
        assertThat(commandCount - firstCount)
            .as(label + ": the commands without a fault that did not succeed")
            .isLessThan(4);
        issueNextCommand();
        waitUntilSettled();
      }
    }

    private void waitUntilSettled() throws InterruptedException {
      assertWithinTimeout(
          label
              + ": each point is good and equal to the outstation's, and each command has a result",
          () -> {
            advanceAgreedTime();
            return ports.stream().anyMatch(port -> port.isConnected() && port.isAcknowledged())
                && image.entrySet().stream()
                    .allMatch(point -> hasGoodValue(point.getKey(), point.getValue()))
                && IntStream.rangeClosed(1, commandCount)
                    .allMatch(number -> findResult(number) != null);
          });
    }

    private void checkAlarms() {
      List<GridEvent.Alarm> alarms =
          group.getAlarms().stream().map(GridEvent.Alarm.class::cast).toList();
      for (ScriptedOutstation port : ports) {
        assertThat(listValues(alarms, COUNTER))
            .as(label)
            .containsAll(listAcknowledgedValues(port, COUNTER));
        assertThat(listValues(alarms, ALARM_SWITCH))
            .as(label)
            .hasSizeGreaterThanOrEqualTo(listAcknowledgedValues(port, ALARM_SWITCH).size());
        for (int value = 0; value <= 1; value++) {
          assertThat(Collections.frequency(listValues(alarms, ALARM_SWITCH), value))
              .as("%s: the alarms with value=%d", label, value)
              .isGreaterThanOrEqualTo(
                  Collections.frequency(listAcknowledgedValues(port, ALARM_SWITCH), value));
        }
      }
      assertThat(listValues(alarms, COUNTER)).as(label).contains(image.get(COUNTER));
      assertThat(alarms)
          .as(label + ": the time tags of alarms that are not flagged")
          .filteredOn(alarm -> !alarm.possibleRepeat() && alarm.update().sourceTimeMicros() != 0)
          .map(alarm -> alarm.update().sourceTimeMicros())
          .doesNotHaveDuplicates();
      assertThat(group.getGroupStream())
          .as(label + ": the counter's reports that raised an alarm without the flag")
          .filteredOn(PointUpdate.class::isInstance)
          .map(PointUpdate.class::cast)
          .filteredOn(
              update ->
                  update.point().number() == COUNTER
                      && update.alarm()
                      && update.origin().kind() == GatewayOrigin.Kind.REPORT)
          .map(PointUpdate::value)
          .doesNotHaveDuplicates();
    }

    private void checkCommands() {
      List<String> received = List.copyOf(outstation.commands);
      commandModel.checkResults(label, received, this::findResult);
      System.out.printf(
          "%s: alarmCount=%d, commandCount=%d, receivedCount=%d, connectionCount=%d%n",
          label,
          group.getAlarms().size(),
          commandCount,
          received.size(),
          countLogLines("connected to"));
    }

    /** The lease's exclusion needs an agreed time that never runs ahead of the real one. */
    private void advanceAgreedTime() {
      long elapsedMicros = (System.nanoTime() - advancedAtNanos) / 1000;
      advancedAtNanos += elapsedMicros * 1000;
      group.advanceTime(Math.min(elapsedMicros, 4 * STEP_MILLIS * 1000));
    }

    private String encodeValue(int address) {
      return "%08x00".formatted(Integer.reverseBytes(image.get(address)));
    }

    private static List<Integer> listValues(List<GridEvent.Alarm> alarms, int address) {
      return alarms.stream()
          .filter(alarm -> alarm.update().point().number() == address)
          .map(alarm -> (int) alarm.update().value())
          .toList();
    }

    private static List<Integer> listAcknowledgedValues(ScriptedOutstation port, int address) {
      return port.acknowledgedEvents.stream()
          .filter(event -> decodeAddress(event) == address)
          .map(event -> Integer.reverseBytes(HexFormat.fromHexDigits(event, 18, 26)))
          .toList();
    }
  }
}
