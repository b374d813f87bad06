package io.gridcast.simulator.attack;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.StreamId;
import io.gridcast.simulator.check.TestMessage;
import io.gridcast.simulator.cluster.Environment;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.SimulatedGroup;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.Scheduler;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.wormhole.api.Signer;
import java.util.List;

/** An authorized client that floods, equivocates, and sends partial and badly signed multicasts. */
public final class RandomHostileClient {
  private static final ClientId ID = ClientId.ofSubstation(99);

  private final Environment environment;
  private final SeededRandom random;
  private final RawClient client;
  private final Scheduler.Timer timer;
  private final long meanGapNanos;
  private long session = 1;
  private long nextSequence = 1;

  /** Starts to make about {@code movesPerSecond} hostile moves. */
  public RandomHostileClient(Environment environment, SimulatedGroup group, int movesPerSecond) {
    this.environment = environment;
    random = environment.getRandom().split();
    group.getHistory().addHostileClient(ID);
    client = RawClient.createWithNewKey(environment, group, ID);
    meanGapNanos = Nanos.SECOND / movesPerSecond;
    timer = environment.getScheduler().createTimer(this::makeMove);
    timer.scheduleAt(environment.getNowNanos());
  }

  public int getReplyCount() {
    return client.getReplies().size();
  }

  public void stopAttack() {
    timer.cancel();
    client.getProcess().kill();
  }

  private void makeMove() {
    List<Integer> slots = random.shuffleElements(Faults.ALL_HOSTS);
    int splitIndex = 1 + random.nextInt(slots.size() - 1);
    List<Integer> subset = slots.subList(0, splitIndex);
    List<Integer> others = slots.subList(splitIndex, slots.size());
    SignedRequest request = signRequest(nextSequence++);
    switch (random.nextInt(8)) {
      case 0 -> client.sendRequest(subset, request);
      case 1 -> {
        client.sendRequest(subset, request);
        client.sendRequest(others, signRequest(request.request().sequence()));
      }
      case 2 -> {
        client.sendRequest(subset, request);
        client.sendRequest(
            others,
            new SignedRequest(
                request.request(),
                request.body(),
                request.digest(),
                random.nextBytes(Signer.SIGNATURE_BYTES)));
      }
      case 3 -> {
        client.sendRequest(
            slots, signRequest(random.nextUniform(0, nextSequence + Limits.SESSION_WINDOW)));
        client.sendRequest(slots, request);
      }
      case 4 -> {
        session = random.nextBoolean(0.8) ? session + 1 : random.nextUniform(0, session);
        nextSequence = 1;
      }
      case 5 -> {
        client.sendRequest(slots, request);
        client.sendFrame(slots.get(0), createOtherFrame());
      }
      default -> client.sendRequest(slots, request);
    }
    timer.scheduleAt(environment.getNowNanos() + random.nextUniform(0, 2 * meanGapNanos));
  }

  private SignedRequest signRequest(long sequence) {
    Operation.Kind kind =
        random.chooseElement(
            List.of(
                Operation.Kind.UPDATE,
                Operation.Kind.QUERY,
                Operation.Kind.ACKNOWLEDGE,
                Operation.Kind.LOCATE_STREAM,
                Operation.Kind.REVOKE));
    byte[] payload =
        random.nextBoolean(0.5)
            ? new TestMessage(
                    TestMessage.Action.PUT,
                    sequence,
                    random.nextInt(TestMessage.KEY_COUNT),
                    new byte[0])
                .encode()
            : random.nextBytes(random.nextInt(16));
    return client.signRequest(session, sequence, new Operation(kind, payload));
  }

  private byte[] createOtherFrame() {
    return switch (random.nextInt(3)) {
      case 0 ->
          new ClientFrame.Subscribe(
                  random.chooseElement(List.of(StreamId.values())),
                  random.nextLogUniform(1, 1L << 62),
                  true)
              .encode();
      case 1 ->
          new ClientFrame.LeaseRequest(Digest.compute(random.nextBytes(Long.BYTES)), true).encode();
      default -> random.nextBytes(random.nextInt(64));
    };
  }
}
