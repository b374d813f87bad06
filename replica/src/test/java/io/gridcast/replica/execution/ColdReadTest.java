package io.gridcast.replica.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.Transaction;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.OverwritingTransaction;
import io.gridcast.replica.execution.stream.Outbox;
import io.gridcast.storage.CacheMissException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A replica whose every row misses once computes the results, rows and debts of a warm one. */
class ColdReadTest {
  private static final long SEED = 1;
  private static final ClientId SENDER = ClientId.ofConsole(0);
  private static final ClientId RECIPIENT = ClientId.ofSubstation(0);

  @Test
  void repeatsCallsWhoseKeysDependOnStoredValues() {
    assertColdRunMatches(
        fixture -> {
          fixture.commitUpdate(
              SENDER,
              (message, state) ->
                  IntStream.range(0, 100)
                      .forEach(key -> state.put(toBytes(key), toBytes(key + 1))));
          fixture.updateHandler =
              (message, state) -> {
                byte[] key = toBytes(0);
                for (int step = 0; step < 50; step++) {
                  key = state.get(key);
                }
                state.put(toBytes(0), key);
                state.scan(key, toBytes(127), 10).forEach(row -> state.delete(row.getKey()));
                state.setTimer(key, 1);
              };
          return fixture.commitOperations(SENDER, Operation.Kind.UPDATE, 3, new byte[0]);
        });
  }

  @Test
  void ignoresWhatACallDoesAfterItHasCaughtAMiss() {
    assertColdRunMatches(
        fixture ->
            List.of(
                fixture.commitUpdate(
                    SENDER,
                    (message, state) -> {
                      try {
                        state.get(toBytes(1));
                      } catch (CacheMissException e) {
                        state.sendEvent(RECIPIENT, new byte[1], Transaction.NO_EXPIRY);
                      }
                    })));
  }

  /** The call pays for dropping the events, which a repetition would not do again. */
  @Test
  void chargesACallThatDropsExpiredEventsOnce() {
    BiConsumer<Message, Transaction> sendEvent =
        (message, state) -> state.sendEvent(RECIPIENT, new byte[1000], message.timestampMicros());
    assertColdRunMatches(
        fixture -> {
          fixture.commitUpdate(
              SENDER,
              (message, state) ->
                  IntStream.range(0, Outbox.MAX_EVENTS)
                      .forEach(index -> sendEvent.accept(message, state)));
          fixture.restoreFromCheckpoint();
          return List.of(
              fixture.commitUpdate(
                  SENDER, sendEvent.andThen((message, state) -> state.get(toBytes(1)))));
        });
  }

  @Test
  void repeatsTheCallOfATimer() {
    assertColdRunMatches(
        fixture -> {
          Outcome outcome =
              fixture.commitUpdate(SENDER, (message, state) -> state.setTimer(toBytes(1), 1));
          fixture.timerHandler = (timer, state) -> state.put(timer.key(), toBytes(2));
          fixture.commitTimerRecord(fixture.executor.getTimerSubject(), ++fixture.nowMicros);
          assertThat(fixture.store.get(StateKeys.getApplicationKey(toBytes(1)))).containsExactly(2);
          return List.of(outcome);
        });
  }

  /** Each call ends at its work budget, so the number of its writes shows their price. */
  @Test
  void overwriteHasTheEffectsAndThePriceOfPut() {
    assertThat(describeRun(new ExecutorFixture(), fixture -> replaceRows(fixture, true)))
        .isEqualTo(describeRun(new ExecutorFixture(), fixture -> replaceRows(fixture, false)));
  }

  @Test
  void overwriteDoesNotReadItsRow() {
    ExecutorFixture fixture = new ExecutorFixture();
    fixture.commitUpdate(SENDER, (message, state) -> state.put(toBytes(1), new byte[5]));
    fixture.store.isCold = true;
    fixture.commitUpdate(SENDER, (message, state) -> {});
    int missCount = fixture.store.missCount;

    fixture.commitUpdate(
        SENDER,
        (message, state) -> OverwritingTransaction.overwriteRow(state, toBytes(1), new byte[5], 5));
    assertThat(fixture.store.missCount).isEqualTo(missCount);

    fixture.commitUpdate(SENDER, (message, state) -> state.put(toBytes(2), new byte[5]));
    assertThat(fixture.store.missCount).isGreaterThan(missCount);
  }

  /** Alternates calls that commit 500 writes with calls that write until they are rejected. */
  private static List<Outcome> replaceRows(ExecutorFixture fixture, boolean overwrites) {
    Random random = new Random(SEED);
    Map<Integer, Integer> storedLengths = new HashMap<>();
    List<Outcome> outcomes = new ArrayList<>();
    for (int call = 0; call < 30; call++) {
      int maxWriteCount = call % 2 == 0 ? 500 : Integer.MAX_VALUE;
      Map<Integer, Integer> lengths = new HashMap<>(storedLengths);
      BiConsumer<Message, Transaction> writeRows =
          (message, state) -> {
            for (int count = 0; count < maxWriteCount; count++) {
              int row = random.nextInt(4000);
              byte[] key = {(byte) row, (byte) (row >> 8), 0};
              byte[] value = new byte[random.nextInt(4000)];
              if (random.nextBoolean()) {
                state.get(random.nextBoolean() ? key : new byte[] {(byte) random.nextInt(3), 0, 0});
              }
              if (overwrites) {
                OverwritingTransaction.overwriteRow(
                    state, key, value, lengths.getOrDefault(row, OverwritingTransaction.NO_ROW));
              } else {
                state.put(key, value);
              }
              lengths.put(row, value.length);
            }
          };
      fixture.nowMicros += 1_000_000; // The sender's debt is repaid.
      Outcome outcome = fixture.commitUpdate(SENDER, writeRows);
      assertThat(outcome.succeeded()).isEqualTo(call % 2 == 0);
      storedLengths.putAll(outcome.succeeded() ? lengths : Map.of());
      outcomes.add(outcome);
    }
    return outcomes;
  }

  private static void assertColdRunMatches(Function<ExecutorFixture, List<Outcome>> script) {
    ExecutorFixture cold = new ExecutorFixture();
    cold.store.isCold = true;
    assertThat(describeRun(cold, script)).isEqualTo(describeRun(new ExecutorFixture(), script));
    assertThat(cold.store.missCount).isPositive();
  }

  private static List<String> describeRun(
      ExecutorFixture fixture, Function<ExecutorFixture, List<Outcome>> script) {
    HexFormat hex = HexFormat.of();
    List<String> lines = new ArrayList<>();
    script.apply(fixture).forEach(outcome -> lines.add(hex.formatHex(outcome.encode())));
    fixture.executor.sealCheckpoint();
    fixture.store.entries.forEach(
        (key, value) -> lines.add(hex.formatHex(key) + "=" + hex.formatHex(value)));
    return lines;
  }

  private static byte[] toBytes(int value) {
    return new byte[] {(byte) value};
  }
}
