package io.gridcast.replica.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.DeferredCallException;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.StreamId;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.execution.stream.Streams;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A deterministic application gives the same results and state, whether it is direct or verified.
 */
class DirectEquivalenceTest {
  private static final ClientId ADMINISTRATOR = new ClientId(Role.ADMINISTRATOR, 0);
  private static final int SENDER_COUNT = 3;

  /** Only a rejected call writes it. The random keys end below it. */
  private static final byte[] KEPT_REJECTION_KEY = {(byte) 200};

  /** Each payload seeds a random use of the transaction. The result lists what the call saw. */
  private static final class RandomApplication implements StateMachine {
    @Override
    public byte[] applyUpdate(Message message, Transaction transaction) {
      SplittableRandom random = new SplittableRandom(new Decoder(message.payload()).getLong());
      StringBuilder seen = new StringBuilder();
      for (int count = random.nextInt(8); count >= 0; count--) {
        byte[] key = {(byte) random.nextInt(200)};
        ClientId other = ClientId.ofSubstation(random.nextInt(SENDER_COUNT));
        switch (random.nextInt(9)) {
          case 0, 1 ->
              transaction.put(key, new byte[random.nextInt(random.nextBoolean() ? 100_000 : 9)]);
          case 2 -> transaction.delete(key);
          case 3 -> seen.append(describeState(transaction, random));
          case 4 -> transaction.creditUsage(other, random.nextInt(5000));
          case 5 -> transaction.broadcastEvent(Role.CONSOLE, "topic", key, Transaction.NO_EXPIRY);
          case 6 -> transaction.setStreamPayload(key);
          case 7 -> transaction.appendStreamUpdate(key);
          default -> {
            long expiryMicros = message.timestampMicros() + random.nextInt(400_000);
            for (int eventCount = random.nextInt(30); eventCount > 0; eventCount--) {
              seen.append(transaction.sendEvent(other, key, expiryMicros) ? "" : "F");
            }
          }
        }
      }
      if (random.nextInt(50) == 0) {
        transaction.markEssential();
      }
      if (random.nextInt(10) == 0) {
        if (random.nextBoolean()) {
          transaction.keepEffectsOnRejection();
          if (random.nextBoolean()) { // Some kept rejections must have no effects.
            transaction.put(KEPT_REJECTION_KEY, new byte[1]);
          }
        }
        throw new RejectedMessageException("rejected " + seen);
      }
      return seen.toString().getBytes(StandardCharsets.US_ASCII);
    }

    @Override
    public byte[] answerQuery(Message message, StateReader state) {
      return describeState(state, new SplittableRandom(new Decoder(message.payload()).getLong()))
          .getBytes(StandardCharsets.US_ASCII);
    }

    private static String describeState(StateReader state, SplittableRandom random) {
      ClientId console = ClientId.ofConsole(random.nextInt(3));
      byte[] fromKey = {(byte) random.nextInt(200)};
      return state.getEnrollment(console)
          + "/"
          + state.getCredentialGeneration(console)
          + state.scan(fromKey, new byte[] {-1}, 5).stream()
              .map(row -> row.getKey()[0] + "=" + row.getValue().length)
              .toList();
    }
  }

  /** Defers a fifth of the updates, after they have made their changes. */
  private record DirectPart(StateMachine application) implements StateMachine {
    @Override
    public byte[] applyUpdate(Message message, Transaction transaction) {
      byte[] result = application.applyUpdate(message, transaction);
      if (message.payload()[7] % 5 == 0) {
        throw new DeferredCallException();
      }
      return result;
    }

    @Override
    public byte[] answerQuery(Message message, StateReader state) {
      return application.answerQuery(message, state);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void computesTheSameAcrossSplitRoundsAndRestores(long seed) {
    checkEquivalence(seed, new VerifiedMember(new RandomApplication()));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void computesTheSameIfOnlySomeCallsAreDeferred(long seed) {
    VerifiedMember extended = new VerifiedMember(new RandomApplication());
    extended.setDirectPart(new DirectPart(new RandomApplication()));
    checkEquivalence(seed, extended);
    assertThat(extended.workerMessageCount).isGreaterThan(1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreDuringTheRoundOfAFirstRequestChangesNoRow(boolean isExtended) {
    assertThat(decideFirstRequest(isExtended, true))
        .isEqualTo(decideFirstRequest(isExtended, false));
  }

  /** Returns all rows of the next checkpoint. */
  private static List<String> decideFirstRequest(boolean isExtended, boolean isRestored) {
    VerifiedMember member = new VerifiedMember(new RandomApplication());
    if (isExtended) {
      member.setDirectPart(new DirectPart(new RandomApplication()));
    }
    member.commitRequest(
        ClientId.ofSubstation(0), new Operation(Operation.Kind.UPDATE, new byte[8]));
    assertThat(member.getRound()).isNotNull();
    member.executor.sealCheckpoint();
    if (isRestored) {
      member.restoreFromCheckpoint();
    }
    member.nowMicros += 1000;
    member.decideAllRounds();
    member.executor.sealCheckpoint();
    return member.store.scan(new byte[] {0}, new byte[] {-1}, 1000).stream()
        .map(row -> Arrays.toString(row.getKey()) + Digest.compute(row.getValue()))
        .toList();
  }

  private static void checkEquivalence(long seed, VerifiedMember verified) {
    SplittableRandom random = new SplittableRandom(seed);
    VerifiedMember direct = new VerifiedMember(new RandomApplication());
    direct.executor.setDirectApplication(new RandomApplication());
    List<VerifiedMember> members = List.of(verified, direct);
    for (int slot : List.of(0, 1, 2, 3)) {
      members.forEach(member -> member.commitView(slot, new GroupLimits(6, 6, 900)));
    }

    for (int step = 0; step < 4000; step++) {
      int choice = random.nextInt(100);
      if (choice < 60 || verified.getRound() == null) {
        commitRandomRequest(random, direct, members);
      } else if (choice < 80) {
        verified.commitRecord(verified.computeResult());
      } else if (choice < 90) {
        verified.computeResult();
      } else if (choice == 99) {
        verified.restoreFromCheckpoint();
      } else if (verified.getRound().calls().size() > 1) {
        verified.commitTimeout();
      }
    }
    verified.decideAllRounds();

    assertThat(verified.listOutcomes())
        .isEqualTo(direct.listOutcomes())
        .anyMatch(outcome -> outcome.startsWith("state quota exceeded"))
        .anyMatch(outcome -> outcome.endsWith("FF"));
    assertThat(describeState(verified)).isEqualTo(describeState(direct));
    assertThat(verified.store.scan(new byte[] {5}, new byte[] {10}, 1000))
        .as("the row of a kept rejection")
        .anyMatch(row -> row.getKey().length == 2 && row.getKey()[1] == KEPT_REJECTION_KEY[0]);
  }

  private static void commitRandomRequest(
      SplittableRandom random, VerifiedMember direct, List<VerifiedMember> members) {
    ClientId sender =
        random.nextInt(40) == 0
            ? ADMINISTRATOR
            : ClientId.ofSubstation(random.nextInt(SENDER_COUNT));
    Streams.Extent outbox =
        direct.executor.getStreams().getExtent(StreamKey.resolve(StreamId.OUTBOX, sender));
    Operation[] operations = new Operation[random.nextInt(5)];
    for (int index = 0; index < operations.length; index++) {
      byte[] payload = new Encoder(8).putLong(random.nextLong()).toBytes();
      long lastSequence = Math.max(1, outbox.nextSequence() - 200 - random.nextInt(60));
      operations[index] =
          switch (random.nextInt(12)) {
            case 0 -> new Operation(Operation.Kind.QUERY, payload);
            case 1 -> new Operation(Operation.Kind.MULTICAST, payload);
            case 2 ->
                new Operation(
                    Operation.Kind.ACKNOWLEDGE,
                    Acknowledgement.createCumulative(lastSequence).encode());
            case 3 ->
                new RosterEntry(
                        ClientId.ofConsole(random.nextInt(3)),
                        direct.nowMicros,
                        random.nextBoolean())
                    .toOperation();
            case 4 ->
                new Operation(
                    Operation.Kind.LOCATE_STREAM, new Encoder(1).putEnum(StreamId.GROUP).toBytes());
            default -> new Operation(Operation.Kind.UPDATE, payload);
          };
    }
    long lifetimeMicros = random.nextInt(30) == 0 ? -1 : 10_000_000;
    for (VerifiedMember member : members) {
      member.nowMicros += 1000;
      member.expiryMicros = member.nowMicros + lifetimeMicros;
      member.commitRequest(sender, operations);
    }
  }

  /** Returns the rows, the roster, the usages and the shared streams, without log positions. */
  private static List<Object> describeState(VerifiedMember member) {
    member.executor.sealCheckpoint();
    List<Object> state = new ArrayList<>();
    for (Map.Entry<byte[], byte[]> row : member.store.scan(new byte[] {5}, new byte[] {10}, 1000)) {
      state.add(List.of(Arrays.toString(row.getKey()), Digest.compute(row.getValue())));
    }
    Streams streams = member.executor.getStreams();
    for (StreamKey key :
        List.of(StreamKey.GROUP, StreamKey.resolve(StreamId.ROLE, ClientId.ofConsole(0)))) {
      for (long sequence = 1; sequence < streams.getExtent(key).nextSequence(); ) {
        for (Event event : streams.readEvents(key, sequence)) {
          state.add(List.of(event.kind(), event.topic(), Digest.compute(event.payload())));
          sequence++;
        }
      }
    }
    return state;
  }
}
