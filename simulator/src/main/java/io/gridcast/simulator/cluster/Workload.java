package io.gridcast.simulator.cluster;

import io.gridcast.api.ClientId;
import io.gridcast.client.SendOptions;
import io.gridcast.protocol.Operation;
import io.gridcast.simulator.check.TestMessage;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.Scheduler;
import io.gridcast.simulator.runtime.SeededRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The correct clients of a cell, and the random messages that they send. */
public final class Workload {
  private static final List<ClientId> CLIENT_IDS =
      List.of(ClientId.ofSubstation(0), ClientId.ofSubstation(1), ClientId.ofConsole(0));
  private static final List<TestMessage.Action> ACTIONS = List.of(TestMessage.Action.values());
  private static final int LARGE_PADDING_BYTES = 65_536;
  private static final SendOptions SHORT_EXPIRY =
      SendOptions.DEFAULT.withExpiry(Duration.ofMillis(300));

  private final Environment environment;
  private final SeededRandom random;
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final Scheduler.Timer arrivalTimer;
  private long meanGapNanos;

  public Workload(Cell cell) {
    environment = cell.getEnvironment();
    random = environment.getRandom().split();
    arrivalTimer = environment.getScheduler().createTimer(this::handleArrival);
    for (SimulatedGroup group : cell.getGroups()) {
      CLIENT_IDS.forEach(id -> clients.add(new SimulatedClient(environment, group, id)));
    }
  }

  public List<SimulatedClient> getClients() {
    return Collections.unmodifiableList(clients);
  }

  public List<SimulatedClient> getClients(int shard) {
    return clients.stream()
        .filter(client -> client.getGroup().getShard().getId() == shard)
        .toList();
  }

  public boolean isIdle() {
    return clients.stream().allMatch(SimulatedClient::isIdle);
  }

  public int getFailureCount() {
    return clients.stream().mapToInt(SimulatedClient::getFailureCount).sum();
  }

  public long getMaxLatencyNanos() {
    return clients.stream().mapToLong(SimulatedClient::getMaxLatencyNanos).max().orElse(0);
  }

  /** Sets the mean rate over all clients. 0 stops the arrivals. */
  public void setRate(int messagesPerSecond) {
    if (messagesPerSecond == 0) {
      arrivalTimer.cancel();
    } else {
      meanGapNanos = Nanos.SECOND / messagesPerSecond;
      arrivalTimer.scheduleAt(environment.getNowNanos());
    }
  }

  /** Submits {@code messageCount} messages at random times within {@code durationNanos}. */
  public void submitBurst(int messageCount, long durationNanos) {
    for (int count = 0; count < messageCount; count++) {
      environment
          .getScheduler()
          .scheduleAfter(
              random.nextUniform(0, durationNanos),
              () -> submitMessage(random.chooseElement(clients)));
    }
  }

  /** Fills the clients' and proposers' windows at once. */
  public void submitStorm() {
    submitBurst(
        (int) random.nextLogUniform(20, 200),
        random.nextLogUniform(Nanos.MILLISECOND, 50 * Nanos.MILLISECOND));
    SimulatedClient sender = random.chooseElement(clients);
    for (int count = random.nextBoolean(0.2) ? random.nextInt(10) : 0; count > 0; count--) {
      sender.submitMessage(
          Operation.Kind.UPDATE,
          TestMessage.Action.PUT,
          0,
          random.nextBytes(LARGE_PADDING_BYTES),
          SendOptions.DEFAULT);
    }
  }

  public void submitMessage(SimulatedClient client) {
    SendOptions options = random.nextBoolean(0.1) ? SHORT_EXPIRY : SendOptions.DEFAULT;
    client.submitMessage(
        random.nextBoolean(0.15) ? Operation.Kind.QUERY : Operation.Kind.UPDATE,
        random.nextBoolean(0.5) ? TestMessage.Action.PUT : random.chooseElement(ACTIONS),
        random.nextInt(TestMessage.KEY_COUNT),
        random.nextBytes((int) random.nextLogUniform(1, random.nextBoolean(0.01) ? 8192 : 128)),
        random.nextBoolean(0.1) ? options.withUrgent(true) : options);
  }

  private void handleArrival() {
    submitMessage(random.chooseElement(clients));
    arrivalTimer.scheduleAt(environment.getNowNanos() + random.nextUniform(0, 2 * meanGapNanos));
  }
}
