package io.gridcast.audit.recorder;

import io.gridcast.api.ClientId;
import io.gridcast.audit.history.Call;
import io.gridcast.audit.history.History;
import io.gridcast.audit.history.Phase;
import io.gridcast.audit.history.Subscriber;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupClient;
import io.gridcast.client.StreamStart;
import io.gridcast.protocol.StreamId;
import io.gridcast.provisioning.bundle.Deployment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Sends open-loop load through real clients, and records it. The deployment must have no other
 * client meanwhile, since the checker takes an unknown event for a forgery.
 */
public final class Recorder implements AutoCloseable {
  public static final int SUBSTATIONS_PER_GROUP = 4;
  public static final int CONSOLE_COUNT = 2;

  private static final int KEY_COUNT = 16;
  private static final Duration LONG_EXPIRY = Duration.ofSeconds(10);
  private static final Duration SHORT_EXPIRY = Duration.ofMillis(300);
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(30);

  private static final int BURST_FACTOR = 7;

  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(750);
  private static final long BURST_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(4);

  private record Group(List<GroupClient> substations, List<GroupClient> consoles) {}

  private final ClientRuntime runtime = ClientRuntime.start(2);
  private final Deployment deployment;
  private final Random random;
  private final CallRecorder calls;
  private final List<Group> groups = new ArrayList<>();
  private final Map<StreamRecorder, GroupClient> streams = new LinkedHashMap<>();

  /** Each run uses its own keys, so that a deployment can be recorded repeatedly. */
  private int firstKey = (int) (Clock.readMicros() / 1_000_000 % 100_000_000) * KEY_COUNT;

  private List<Subscriber> earlierSubscribers = List.of();
  private final Thread sender;
  private volatile boolean stopped;

  public Recorder(Deployment deployment, double groupRatePerSecond, long seed) {
    this.deployment = deployment;
    random = new Random(seed);
    calls = new CallRecorder(random.nextLong());
    sender = new Thread(() -> sendLoad(groupRatePerSecond), "audit-sender");
    sender.setDaemon(true);
  }

  /** Appends to {@code prefix}, with its keys and streams. Call it before {@link #startLoad}. */
  public void continueHistory(History prefix) {
    firstKey = prefix.calls().get(0).key() / KEY_COUNT * KEY_COUNT;
    calls.continueHistory(prefix);
    earlierSubscribers = prefix.subscribers();
  }

  /** Connects, waits for every subscription to start, and starts the load. */
  public void startLoad() throws IOException, InterruptedException {
    for (int group = 0; group < deployment.getInventory().groupCount(); group++) {
      groups.add(connectGroup(group));
    }
    if (!waitUntil(
        () -> streams.keySet().stream().allMatch(stream -> stream.getNextSequence() > 0))) {
      throw new IOException("subscriptions did not start within timeout=" + WAIT_TIMEOUT);
    }
    sender.start();
  }

  /** Sets whether each record that is written has the maximum length. */
  public void setLargeRecords(boolean enabled) {
    calls.setLargeRecords(enabled);
  }

  /**
   * Stops the load, reads every key back, and reads the streams again from new connections. The
   * checker reports whatever is still missing after a wait has timed out.
   */
  public History finishRecording(List<Phase> phases) throws IOException, InterruptedException {
    stopped = true;
    sender.join();
    waitUntil(calls::isIdle);
    for (Group group : groups) {
      readBack(group);
    }
    List<Subscriber> subscribers = new ArrayList<>();
    for (Map.Entry<StreamRecorder, GroupClient> live : streams.entrySet()) {
      Subscriber subscriber = live.getKey().createSnapshot();
      GroupClient client = connectClient(live.getValue().getClientId(), subscriber.group());
      StreamRecorder replay = new StreamRecorder(client, subscriber.stream(), true);
      replay.startSubscription(StreamStart.at(subscriber.startSequence()), false);
      long endSequence = live.getKey().getNextSequence();
      waitUntil(() -> replay.getNextSequence() >= endSequence);
      subscribers.add(live.getKey().createSnapshot());
      subscribers.add(replay.createSnapshot());
      client.close();
    }
    return calls.createHistory(subscribers, phases);
  }

  @Override
  public void close() {
    stopped = true;
    runtime.close();
  }

  private Group connectGroup(int group) throws IOException {
    Group clients = new Group(new ArrayList<>(), new ArrayList<>());
    for (int index = 0; index < SUBSTATIONS_PER_GROUP; index++) {
      int substation = group + index * deployment.getInventory().groupCount();
      GroupClient client = connectClient(ClientId.ofSubstation(substation), group);
      clients.substations.add(client);
      // An outbox that is never acknowledged leaves expired commands for the replay.
      followStream(client, StreamId.OUTBOX, index > 0);
    }
    for (int console = 0; console < CONSOLE_COUNT; console++) {
      GroupClient client = connectClient(ClientId.ofConsole(console), group);
      clients.consoles.add(client);
      followStream(client, StreamId.GROUP, false);
      followStream(client, StreamId.ROLE, false);
    }
    return clients;
  }

  private GroupClient connectClient(ClientId client, int group) throws IOException {
    return runtime.connect(deployment.getClientBundle(client), group);
  }

  private void followStream(GroupClient client, StreamId streamId, boolean acknowledge) {
    StreamRecorder stream = new StreamRecorder(client, streamId, false);
    StreamStart start =
        earlierSubscribers.stream()
            .filter(
                earlier ->
                    earlier.group() == client.getGroup()
                        && earlier.stream() == streamId
                        && earlier.client().equals(client.getClientId().toString()))
            .findFirst()
            .map(stream::continueSubscriber)
            .orElse(StreamStart.NOW);
    stream.startSubscription(start, acknowledge);
    streams.put(stream, client);
  }

  /** Draws arrivals at the burst rate, and thins them for a group that is between its bursts. */
  private void sendLoad(double groupRatePerSecond) {
    double meanIntervalNanos = 1e9 / (BURST_FACTOR * groupRatePerSecond * groups.size());
    long startNanos = System.nanoTime();
    long nextNanos = startNanos;
    while (!stopped) {
      nextNanos += (long) (random.nextExponential() * meanIntervalNanos);
      int group = random.nextInt(groups.size());
      long offsetNanos = nextNanos - startNanos + BURST_PERIOD_NANOS * group / groups.size();
      if (offsetNanos % BURST_PERIOD_NANOS < BURST_NANOS || random.nextInt(BURST_FACTOR) == 0) {
        LockSupport.parkNanos(nextNanos - System.nanoTime());
        sendRandomCall(groups.get(group));
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The completion is recorded.
  private void sendRandomCall(Group group) {
    GroupClient substation = group.substations.get(drawSkewedIndex(SUBSTATIONS_PER_GROUP));
    GroupClient console = group.consoles.get(random.nextInt(CONSOLE_COUNT));
    Call.Kind kind = Call.Kind.values()[drawKindIndex()];
    GroupClient client =
        switch (kind) {
          case TELEMETRY, ALARM, RECORD_WRITE -> substation;
          case COMMAND -> console;
          case MULTICAST, POINT_READ, RECORD_READ -> random.nextBoolean() ? substation : console;
        };
    calls.submitCall(
        client,
        kind,
        substation.getClientId().index(),
        firstKey + drawSkewedIndex(KEY_COUNT),
        random.nextInt(10) == 0 ? SHORT_EXPIRY : LONG_EXPIRY);
  }

  /** Draws telemetry for a third of the calls, and otherwise any kind. */
  private int drawKindIndex() {
    return random.nextInt(3) == 0
        ? Call.Kind.TELEMETRY.ordinal()
        : random.nextInt(Call.Kind.values().length);
  }

  private int drawSkewedIndex(int bound) {
    return Math.min(random.nextInt(bound), random.nextInt(bound));
  }

  /** Reads every key, and waits for the group stream to reach a last multicast. */
  @SuppressWarnings("FutureReturnValueIgnored") // The completions are recorded.
  private void readBack(Group group) throws InterruptedException {
    GroupClient console = group.consoles.get(0);
    for (GroupClient substation : group.substations) {
      int index = substation.getClientId().index();
      for (int key = firstKey; key < firstKey + KEY_COUNT; key++) {
        calls.submitCall(console, Call.Kind.POINT_READ, index, key, LONG_EXPIRY);
        calls.submitCall(console, Call.Kind.RECORD_READ, index, key, LONG_EXPIRY);
      }
    }
    long logIndex =
        calls.submitCall(console, Call.Kind.MULTICAST, 0, 0, LONG_EXPIRY).join().logIndex();
    waitUntil(calls::isIdle);
    waitUntil(
        () ->
            streams.entrySet().stream()
                .filter(
                    entry ->
                        entry.getKey().getStream() == StreamId.GROUP
                            && entry.getValue().getGroup() == console.getGroup())
                .allMatch(entry -> entry.getKey().hasReceived(logIndex)));
  }

  private static boolean waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(10);
    }
    return true;
  }
}
