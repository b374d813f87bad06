package io.gridcast.replica.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Outcome;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The limits and prices of one call's access to the state. */
class StateAccessTest {
  private static final long SEED = 1;
  private static final ClientId CLIENT = ClientId.ofSubstation(1);
  private static final byte[] EMPTY = {};
  private static final byte[] END_KEY = {-1};

  private final ExecutorFixture fixture = new ExecutorFixture();

  static Stream<Arguments> listExceededLimits() {
    byte[] oversized = new byte[200_000];
    return Stream.of(
        createCase("state access", (state, index) -> state.get(EMPTY)),
        createCase("state access", (state, index) -> state.scan(EMPTY, END_KEY, 1)),
        createCase("state access", (state, index) -> state.getEnrollment(CLIENT)),
        createCase("effectBytes", (state, index) -> state.put(createKey(index), new byte[9999])),
        createCase("valueLength", (state, index) -> state.put(EMPTY, oversized)),
        createCase("keyLength", (state, index) -> state.delete(oversized)),
        createCase("eventLength", (state, index) -> state.sendEvent(CLIENT, oversized, 1)),
        createCase("topic", (state, index) -> state.sendEvent(CLIENT, "\n", EMPTY, 1)));
  }

  @ParameterizedTest
  @MethodSource("listExceededLimits")
  void rejectsACallThatCatchesItsRejection(String reason, ObjIntConsumer<Transaction> access) {
    Outcome outcome =
        commitCall(
            transaction -> {
              transaction.put(END_KEY, EMPTY);
              for (int index = 0; index < 100_000; index++) {
                try {
                  access.accept(transaction, index);
                } catch (RejectedMessageException e) {
                  // The application skips this item.
                }
              }
            });

    assertThat(new String(outcome.value(), UTF_8)).contains(reason);
    assertThat(fixture.store.get(StateKeys.getApplicationKey(END_KEY))).isNull();
  }

  @Test
  void pricesScatteredReadsOfALargeStateAsLoadsOfLeaves() {
    assertThat(readRows(30_000, 7919).succeeded()).isTrue();
    for (int start = 0; start < 50_000; start += 2000) {
      writeRows(start, 2000);
    }

    assertThat(readRows(30_000, 1).succeeded()).isTrue();
    assertThat(readRows(2000, 7919).succeeded()).isTrue();
    assertThat(new String(readRows(3000, 7919).value(), UTF_8)).contains("state access exceeds");
    fixture.chargedNanos.clear();
    readRows(8, 7919);
    assertThat(fixture.chargedNanos).isEmpty();
  }

  @Test
  void drainsAQueueOneRowAtATime() {
    writeRows(0, 2000);

    Outcome outcome =
        commitCall(
            transaction -> {
              for (int row = 2000; row < 3000; row++) {
                transaction.put(createKey(row), EMPTY);
              }
              for (int row = 0; row < 3000; row++) {
                transaction.delete(transaction.scan(EMPTY, END_KEY, 1).get(0).getKey());
              }
            });

    assertThat(new String(outcome.value(), UTF_8)).isEmpty();
    assertThat(fixture.store.get(StateKeys.getApplicationKey(createKey(1999)))).isNull();
  }

  @Test
  void scansLikeASortedSetAmongItsOwnWrites() {
    System.out.println("seed=" + SEED);
    Random random = new Random(SEED);
    TreeSet<Integer> expectedRows = new TreeSet<>();
    for (int call = 0; call < 200; call++) {
      Outcome outcome =
          commitCall(
              transaction -> {
                for (int step = 0; step < 200; step++) {
                  int row = random.nextInt(600);
                  if (random.nextBoolean()) {
                    expectedRows.add(row);
                    transaction.put(createKey(row), EMPTY);
                  } else {
                    expectedRows.remove(row);
                    transaction.delete(createKey(row));
                  }
                  int from = random.nextInt(600);
                  int to = from + random.nextInt(600);
                  int maxCount = random.nextInt(1 << random.nextInt(10));
                  List<Map.Entry<byte[], byte[]>> rows =
                      transaction.scan(createKey(from), createKey(to), maxCount);
                  assertThat(rows.stream().map(entry -> new Decoder(entry.getKey()).getInt()))
                      .isEqualTo(expectedRows.subSet(from, to).stream().limit(maxCount).toList());
                }
              });
      assertThat(new String(outcome.value(), UTF_8)).isEmpty();
    }
  }

  private Outcome readRows(int rowCount, int stride) {
    return commitCall(
        transaction -> {
          for (int index = 0; index < rowCount; index++) {
            transaction.get(createKey(index * stride % 50_000));
          }
        });
  }

  private void writeRows(int firstRow, int rowCount) {
    Outcome outcome =
        commitCall(
            transaction -> {
              for (int row = firstRow; row < firstRow + rowCount; row++) {
                transaction.put(createKey(row), new byte[200]);
              }
            });
    assertThat(outcome.succeeded()).isTrue();
  }

  private Outcome commitCall(Consumer<Transaction> call) {
    fixture.nowMicros += 1_000_000; // Repays the sender's work.
    return fixture.commitUpdate(CLIENT, (message, transaction) -> call.accept(transaction));
  }

  private static Arguments createCase(String reason, ObjIntConsumer<Transaction> access) {
    return Arguments.of(reason, access);
  }

  private static byte[] createKey(int row) {
    return new Encoder(4).putInt(row).toBytes();
  }
}
