package io.gridcast.replica.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Outcome;
import io.gridcast.replica.execution.snapshot.StateImporter;
import io.gridcast.storage.StateStore;
import io.gridcast.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StateQuotaTest {
  private static final GroupLimits LIMITS = new GroupLimits(64, 64, 900);
  private static final ClientId WRITER = ClientId.ofSubstation(0);
  private static final int LARGE_BYTES = 65_536;
  private static final int MAX_ROW_COUNT = 2048;

  private final ExecutorFixture fixture = new ExecutorFixture();
  private int nextRow;

  @Test
  void refusesGrowthAndKeepsRoomForOtherSenders() {
    fixture.declareLimits(LIMITS, 0, 1, 2, 3);

    assertThat(fillQuota(WRITER, LARGE_BYTES)).isBetween(16L << 20, 32L << 20);
    fixture.restoreFromCheckpoint();
    assertThat(new String(writeRow(WRITER, LARGE_BYTES, false).value(), UTF_8))
        .contains("state quota exceeded", "substation-0", "state_mib=64");
    for (int substation = 1; substation < 25; substation++) {
      assertThat(fillQuota(ClientId.ofSubstation(substation), LARGE_BYTES)).isPositive();
    }
    assertThat(fixture.countStoredBytes()).isLessThan(40 << 20);
  }

  @Test
  void liveBytesAreKnownOnlyAfterDeletions() {
    fixture.declareLimits(LIMITS, 0, 1, 2, 3);
    long rowCount = fillQuota(WRITER, LARGE_BYTES) / LARGE_BYTES;
    assertThat(fixture.executor.getLiveBytes()).isEqualTo(StateStore.UNKNOWN_LIVE_BYTES);

    for (int row = 16; row < rowCount; row++) {
      byte[] key = createKey(row);
      fixture.commitUpdate(WRITER, (message, transaction) -> transaction.delete(key));
    }
    fixture.restoreFromCheckpoint();

    assertThat(fixture.executor.getLiveBytes()).isBetween(9L << 20, 10L << 20);
  }

  @Test
  void admitsEssentialCallsAndDeletionsInAFullGroup() {
    fixture.declareLimits(LIMITS, 0, 1, 2, 3);
    fillQuota(WRITER, LARGE_BYTES);
    fillQuota(WRITER, 100);
    fillQuota(ClientId.ofSubstation(1), LARGE_BYTES);

    assertThat(writeRow(WRITER, 100, false).succeeded()).isFalse();
    assertThat(writeRow(WRITER, 100, true).succeeded()).isTrue();
    fixture.commitUpdate(WRITER, (message, transaction) -> transaction.delete(createKey(0)));
    assertThat(writeRow(WRITER, 100, false).succeeded()).isTrue();
    assertThat(
            IntStream.range(0, 300)
                .filter(row -> writeRow(WRITER, LARGE_BYTES, true).succeeded())
                .count())
        .isBetween(250L, 256L);
  }

  @Test
  void keepsTheReservesOnTopOfTheOtherSendersRoom() {
    fixture.declareLimits(LIMITS, 0, 1, 2, 3);
    ClientId other = ClientId.ofSubstation(1);
    for (int round = 0; round < 4; round++) {
      int firstRow = nextRow;
      long rowCount = fillQuota(WRITER, LARGE_BYTES) / LARGE_BYTES;
      for (int row = 0; row < 300; row++) {
        writeRow(WRITER, LARGE_BYTES, true);
      }
      assertThat(fixture.countStoredBytes()).isLessThan(35 << 20);
      assertThat(writeRow(other, 7 * 16_384, false).succeeded()).isTrue();
      fixture.commitUpdate(
          other, (message, transaction) -> transaction.delete(createKey(nextRow - 1)));
      fixture.commitUpdate(
          WRITER,
          (message, transaction) -> {
            for (int row = 0; row < rowCount; row++) {
              transaction.delete(createKey(firstRow + row));
            }
          });
    }
  }

  @Test
  void changesTheLimitOnlyOnceAQuorumOfSlotsDeclaresIt() {
    fixture.declareLimits(LIMITS, 0, 1, 2, 0, 1, 2);
    assertThat(fillQuota(WRITER, 16_384)).isEqualTo(MAX_ROW_COUNT * 16_384L);
    fixture.restoreFromCheckpoint();

    fixture.declareLimits(LIMITS, 3);
    assertThat(writeRow(WRITER, 1, false).succeeded()).isFalse();
    fixture.declareLimits(GroupLimits.DEFAULT, 0, 1, 2);
    assertThat(writeRow(WRITER, 1, false).succeeded()).isFalse();
    fixture.declareLimits(GroupLimits.DEFAULT, 6);
    assertThat(writeRow(WRITER, 1, false).succeeded()).isTrue();
  }

  @Test
  void doesNotCountRowsThatAnotherSenderDeleted() {
    fixture.declareLimits(LIMITS, 0, 1, 2, 3);
    while (nextRow < MAX_ROW_COUNT) {
      assertThat(writeRow(WRITER, LARGE_BYTES, false).succeeded()).isTrue();
      fixture.commitUpdate(
          ClientId.ofConsole(0),
          (message, transaction) -> transaction.delete(createKey(nextRow - 1)));
    }
  }

  @Test
  @ExpectedFailure("quota-counts-deleted-rows")
  void doesNotCountRowsThatAnotherSenderDeletedInAHalfFullGroup() {
    fixture.declareLimits(LIMITS, 0, 1, 2, 3);
    fillQuota(ClientId.ofSubstation(1), LARGE_BYTES);
    fillQuota(ClientId.ofSubstation(2), LARGE_BYTES);

    doesNotCountRowsThatAnotherSenderDeleted();
  }

  @Test
  void creditsDeletedRowsToTheirWriterInAHalfFullGroup() {
    fixture.declareLimits(LIMITS, 0, 1, 2, 3);
    fillQuota(ClientId.ofSubstation(1), LARGE_BYTES);
    fillQuota(ClientId.ofSubstation(2), LARGE_BYTES);
    long otherBytes = readUsedBytes(ClientId.ofSubstation(1));
    int rowBytes = 13 + LARGE_BYTES;

    for (int row = 0; row < 200; row++) {
      assertThat(writeRow(WRITER, LARGE_BYTES, false).succeeded()).isTrue();
      fixture.commitUpdate(
          ClientId.ofSubstation(1),
          (message, transaction) -> {
            transaction.delete(createKey(nextRow - 1));
            transaction.creditUsage(WRITER, rowBytes);
          });
    }

    assertThat(readUsedBytes(WRITER)).isZero();
    assertThat(readUsedBytes(ClientId.ofSubstation(1))).isEqualTo(otherBytes);
  }

  @Test
  void appliesReplacementWithoutCreditIfItsSenderIsAtItsQuota() {
    fixture.declareLimits(LIMITS, 0, 1, 2, 3);
    ClientId other = ClientId.ofSubstation(1);
    writeRow(WRITER, LARGE_BYTES, false);
    fillQuota(other, LARGE_BYTES);
    List<Long> usedBytes = List.of(readUsedBytes(WRITER), readUsedBytes(other));

    assertThat(replaceFirstRow(other, LARGE_BYTES).succeeded()).isTrue();
    assertThat(replaceFirstRow(other, 2 * LARGE_BYTES).succeeded()).isFalse();

    assertThat(List.of(readUsedBytes(WRITER), readUsedBytes(other))).isEqualTo(usedBytes);
  }

  @Test
  void creditsNothingForImportedRowsWhichAreInNoUsage() {
    StateImporter importer = new StateImporter(fixture.store);
    byte[] storeKey = StateKeys.getApplicationKey(createKey(0));
    fixture.store.put(storeKey, new byte[LARGE_BYTES]);
    importer.countApplicationRow(storeKey, new byte[LARGE_BYTES]);
    importer.finishImport();

    assertThat(replaceFirstRow(ClientId.ofConsole(0), LARGE_BYTES + 5).succeeded()).isTrue();

    assertThat(readUsedBytes(WRITER)).isZero();
    assertThat(readUsedBytes(ClientId.ofConsole(0))).isEqualTo(5);
    assertThat(new StateQuota(fixture.store, () -> LIMITS).getUsedBytes())
        .isEqualTo(StateQuota.getRowBytes(storeKey, new byte[LARGE_BYTES + 5]));
  }

  @Test
  void admits4096MibOfThirteenSubstationsByDefault() {
    StateQuota quota = new StateQuota(fixture.store, () -> GroupLimits.DEFAULT);
    int recordBytes = 8192 + 80; // With its keys and its index row.
    for (int mib = 0; mib < 4096; mib++) {
      quota.chargeGrowth(ClientId.ofSubstation(mib % 13), 128L * recordBytes, false);
    }
    quota.flushChanges();

    assertThat(new Decoder(fixture.store.get(StateKeys.TOTAL_USAGE)).getLong())
        .isEqualTo(4096L * 128 * recordBytes);
  }

  /** Writes rows until one is refused, and returns the bytes written. */
  private long fillQuota(ClientId sender, int valueBytes) {
    long rowCount = 0;
    while (rowCount < MAX_ROW_COUNT && writeRow(sender, valueBytes, false).succeeded()) {
      rowCount++;
    }
    return rowCount * valueBytes;
  }

  private Outcome writeRow(ClientId sender, int valueBytes, boolean isEssential) {
    return fixture.commitUpdate(
        sender,
        (message, transaction) -> {
          if (isEssential) {
            transaction.markEssential();
          }
          transaction.put(createKey(nextRow++), new byte[valueBytes]);
        });
  }

  private Outcome replaceFirstRow(ClientId sender, int valueBytes) {
    return fixture.commitUpdate(
        sender,
        (message, transaction) -> {
          transaction.put(createKey(0), new byte[valueBytes]);
          transaction.creditUsage(WRITER, LARGE_BYTES);
        });
  }

  private long readUsedBytes(ClientId client) {
    fixture.executor.sealCheckpoint();
    byte[] usage = fixture.store.get(StateKeys.getUsageKey(client));
    return usage == null ? 0 : new Decoder(usage).getLong();
  }

  private static byte[] createKey(int row) {
    return new Encoder(4).putInt(row).toBytes();
  }
}
