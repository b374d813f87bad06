package io.gridcast.replica.rounds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.StateSummary;
import io.gridcast.replica.execution.snapshot.SnapshotValidator;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The adoption of a verified application's state, with calls that are still undecided. */
class AdoptionTest {
  private static final ClientId CLIENT = ClientId.ofSubstation(1);
  private static final byte[] KEY = {1};
  private static final char READ_RESTORE_TIME = 't';
  private static final byte[] ORIGIN_KEY = {13};

  private final VerifiedMember source = new VerifiedMember(new AppendingApplication());
  private final VerifiedMember target = new VerifiedMember(new AppendingApplication());

  private static final class AppendingApplication implements StateMachine {
    @Override
    public byte[] applyUpdate(Message message, Transaction transaction) {
      if (message.payload()[0] == READ_RESTORE_TIME) {
        return Long.toString(transaction.getRestoreMicros()).getBytes(StandardCharsets.UTF_8);
      }
      byte[] value =
          new Encoder(8)
              .putFixedBytes(answerQuery(message, transaction))
              .putFixedBytes(message.payload())
              .toBytes();
      transaction.put(KEY, value);
      return value;
    }

    @Override
    public byte[] answerQuery(Message message, StateReader state) {
      return Objects.requireNonNullElse(state.get(KEY), new byte[0]);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsTheUndecidedCallsOfBothGroups(boolean isRestarted) {
    source.commitRequest(CLIENT, createUpdate('a'));
    source.decideAllRounds();
    source.commitRequest(CLIENT, createUpdate('b'));
    for (int count = 0; count < 3; count++) {
      target.commitRequest(ClientId.ofConsole(0), new Operation(Operation.Kind.QUERY, KEY));
    }

    adoptSource();
    if (isRestarted) {
      target.restoreFromCheckpoint();
    }
    target.commitRequest(ClientId.ofSubstation(2), createUpdate('c'));
    target.decideAllRounds();

    assertThat(target.listOutcomes()).containsExactly("ac");
  }

  @Test
  void appliesNoRequestThatWasSignedBeforeTheAdoption() {
    source.commitRequest(CLIENT, createUpdate('a'));
    source.decideAllRounds();
    adoptSource();
    target.expiryMicros = target.nowMicros + 1_000_000;

    target.commitRequest(CLIENT, createUpdate('a'));
    target.commitRequest(CLIENT, createUpdate('b'));
    target.epochMicros = target.nowMicros;
    target.commitRequest(CLIENT, createUpdate('c'));
    target.decideAllRounds();

    assertThat(target.listOutcomes()).containsExactly("EXPIRED", "ac");
  }

  @Test
  void givesTheApplicationTheTimeOfTheRestore() {
    source.commitRequest(CLIENT, createUpdate(READ_RESTORE_TIME));
    source.decideAllRounds();
    assertThat(source.listOutcomes()).containsExactly("0");

    adoptSource();
    long restoreMicros = target.nowMicros;
    target.restoreFromCheckpoint();
    target.commitRequest(ClientId.ofSubstation(2), createUpdate(READ_RESTORE_TIME));
    target.decideAllRounds();

    assertThat(target.listOutcomes()).containsExactly(Long.toString(restoreMicros));
  }

  @Test
  void continuesTheViewNumbersOfTheSnapshot() {
    for (int slot = 0; slot < 5; slot++) {
      source.commitView(slot, GroupLimits.DEFAULT);
    }
    target.commitView(0, GroupLimits.DEFAULT);

    adoptSource();
    target.commitView(1, GroupLimits.DEFAULT);

    assertThat(target.getRound().calls())
        .map(call -> Decoder.decode(call.payload(), View::readFrom).number())
        .containsExactly(6L);
  }

  @Test
  void refusesMalformedOriginRow() {
    source.store.put(ORIGIN_KEY, new byte[1]);

    assertThatThrownBy(this::validateSource).isInstanceOf(MalformedDataException.class);
  }

  @Test
  void runsOnEveryForgedStateThatIsNotRefused() {
    fillSource();
    validateSource();
    Random random = new Random(1);
    int refusedCount = 0;
    for (int trial = 0; trial < 1000; trial++) {
      AdoptionTest forged = new AdoptionTest();
      forged.fillSource();
      forged.forgeRow(random);
      try {
        forged.validateSource();
      } catch (MalformedDataException e) {
        refusedCount++;
        continue;
      }
      forged.adoptSource();
      runWorkload(forged.target);
      forged.target.restoreFromCheckpoint();
      forged.target.replaceKeys();
      runWorkload(forged.target);
    }
    assertThat(refusedCount).isBetween(100, 900);
  }

  private void fillSource() {
    runWorkload(source);
    source.executor.sealCheckpoint();
  }

  private static void runWorkload(VerifiedMember member) {
    member.commitView(0, GroupLimits.DEFAULT);
    member.commitRequest(CLIENT, createUpdate('a'));
    member.commitRequest(ClientId.ofConsole(0), new Operation(Operation.Kind.MULTICAST, KEY));
    member.decideAllRounds();
    assertThat(member.executor.getStreams().readEvents(StreamKey.GROUP, 1)).isNotEmpty();
  }

  private void forgeRow(Random random) {
    List<Map.Entry<byte[], byte[]>> rows = listRows(source);
    Map.Entry<byte[], byte[]> row = rows.get(random.nextInt(rows.size()));
    byte[] value = row.getValue().clone();
    int index = random.nextInt(value.length);
    value[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    switch (random.nextInt(8)) {
      case 0 -> source.store.delete(row.getKey());
      case 1 -> source.store.put(row.getKey(), Arrays.copyOf(value, index));
      default -> source.store.put(row.getKey(), value);
    }
  }

  private void validateSource() {
    SnapshotValidator.checkRows(
        0,
        (fromKey, toKey, action) ->
            source
                .store
                .scan(fromKey, toKey, Integer.MAX_VALUE)
                .forEach(row -> action.accept(row.getKey(), row.getValue())));
  }

  private void adoptSource() {
    source.executor.sealCheckpoint();
    target.executor.sealCheckpoint();
    target.nowMicros = source.nowMicros + 1;
    GroupSnapshot snapshot =
        new GroupSnapshot(
            0,
            Digest.compute(KEY),
            source.executor.getAppliedIndex(),
            source.nowMicros,
            new HistoryId(1),
            List.of(),
            VerificationKey.NONE,
            new StateSummary(Limits.STATE_VERSION, Digest.ZERO, 0));
    LogEntry entry =
        new LogEntry.BatchCommitted(
            target.executor.getAppliedIndex() + 1, target.nowMicros, Digest.ZERO);
    target.executor.applyAdoption(
        entry,
        snapshot,
        false,
        VerificationKey.NONE,
        () -> {
          listRows(target).forEach(row -> target.store.delete(row.getKey()));
          listRows(source).forEach(row -> target.store.put(row.getKey(), row.getValue()));
        });
  }

  private static List<Map.Entry<byte[], byte[]>> listRows(VerifiedMember member) {
    return member.store.scan(new byte[0], new byte[] {-1}, Integer.MAX_VALUE);
  }

  private static Operation createUpdate(char value) {
    return new Operation(Operation.Kind.UPDATE, new byte[] {(byte) value});
  }
}
