package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.RecordBatch;
import io.gridcast.grid.message.RecordDeletion;
import io.gridcast.grid.message.RecordInfo;
import io.gridcast.grid.message.RecordWrite;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecordsTest {
  private static final ClientId SUBSTATION = ClientId.ofSubstation(3);

  private final InMemoryGroup group = new InMemoryGroup();

  @Test
  void marksAllButRecordsAndNewPointsAsEssential() {
    PointId point = PointId.ofNumber(1);
    group.applyUpdate(SUBSTATION, new RecordWrite(9, new byte[0]));
    group.applyUpdate(SUBSTATION, new PointUpdate(point, 1));
    assertThat(group.essentialCount).isZero();

    group.applyUpdate(SUBSTATION, new PointUpdate(point, 2));
    group.applyUpdate(
        SUBSTATION, new PointUpdate(PointId.ofNumber(2), 1, Quality.GOOD, 0, true, new byte[0]));
    group.applyUpdate(
        ClientId.ofConsole(0),
        new Command(3, point, Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1));
    group.applyUpdate(
        SUBSTATION,
        new CommandResult(group.getCommand(SUBSTATION, 1), CommandResult.Status.SUCCEEDED, ""));
    assertThat(group.essentialCount).isEqualTo(4);
  }

  @Test
  void storesReplacesListsAndDeletesRecords() {
    byte[] data = new byte[RecordWrite.MAX_DATA_BYTES];
    new Random(1).nextBytes(data);
    RecordInfo other = group.applyUpdate(SUBSTATION, new RecordWrite(9, new byte[0]));
    group.applyUpdate(SUBSTATION, new RecordWrite(5, new byte[] {1}));
    RecordInfo info = group.applyUpdate(SUBSTATION, new RecordWrite(5, data));

    assertThat(info).isEqualTo(new RecordInfo(5, 2, data.length, group.advanceTime(0)));
    assertThat(group.answerQuery(SUBSTATION, new GridQuery.ReadRecord(3, 5)).orElseThrow().data())
        .isEqualTo(data);
    assertThat(group.answerQuery(SUBSTATION, new GridQuery.ListRecords(3, 0)))
        .containsExactly(info, other);
    assertThat(group.applyUpdate(SUBSTATION, new RecordDeletion(5))).contains(info);
    assertThat(group.applyUpdate(SUBSTATION, new RecordDeletion(5))).isEmpty();
    assertThat(group.answerQuery(SUBSTATION, new GridQuery.ReadRecord(3, 5))).isEmpty();
  }

  @Test
  void storesABatchLikeItsSingleWrites() {
    group.applyUpdate(SUBSTATION, new RecordWrite(5, new byte[10]));
    RecordBatch batch =
        new RecordBatch(
            List.of(
                new RecordWrite(7, new byte[] {1}),
                new RecordWrite(5, new byte[3]),
                new RecordWrite(7, new byte[] {2, 3})));

    assertThat(group.applyUpdate(SUBSTATION, batch)).isEqualTo(1);

    long nowMicros = group.advanceTime(0);
    assertThat(group.answerQuery(SUBSTATION, new GridQuery.ListRecords(3, 0)))
        .containsExactly(new RecordInfo(5, 2, 3, nowMicros), new RecordInfo(7, 2, 2, nowMicros));
    assertThat(group.answerQuery(SUBSTATION, new GridQuery.ReadRecord(3, 7)).orElseThrow().data())
        .containsExactly(2, 3);
    assertThat(group.essentialCount).isZero();
  }

  @Test
  void refusesAllOfABatchThatExceedsTheQuota() {
    SubstationAccount account = new SubstationAccount(group, 3);
    account.addRecordBytes(Quotas.MAX_RECORD_BYTES_PER_SUBSTATION - Quotas.RECORD_OVERHEAD_BYTES);
    account.save();
    group.applyUpdate(SUBSTATION, new RecordDeletion(1)); // Commits the account.
    List<RecordWrite> writes =
        List.of(new RecordWrite(1, new byte[0]), new RecordWrite(2, new byte[0]));

    assertThatThrownBy(() -> group.applyUpdate(SUBSTATION, new RecordBatch(writes)))
        .hasMessageContaining("exceeds its quota");
    assertThat(group.answerQuery(SUBSTATION, new GridQuery.ListRecords(3, 0))).isEmpty();
    group.applyUpdate(SUBSTATION, new RecordBatch(writes.subList(0, 1)));
    assertThatThrownBy(() -> group.applyUpdate(SUBSTATION, writes.get(1)))
        .hasMessageContaining("exceeds its quota");
  }

  @Test
  void limitsTheCountAndDataOfABatch() {
    RecordWrite write = new RecordWrite(1, new byte[257]);
    assertThatThrownBy(() -> new RecordBatch(List.of())).hasMessageContaining("writeCount=0");
    assertThatThrownBy(() -> new RecordBatch(Collections.nCopies(257, write)))
        .hasMessageContaining("writeCount=257");
    assertThatThrownBy(() -> new RecordBatch(Collections.nCopies(256, write)))
        .hasMessageContaining("batchDataBytes=65792");
  }

  @Test
  void refusesRecordBeyondQuotaUntilAnotherIsDeleted() {
    byte[] data = new byte[1000];
    SubstationAccount account = new SubstationAccount(group, 3);
    account.addRecordBytes(
        Quotas.MAX_RECORD_BYTES_PER_SUBSTATION - data.length - Quotas.RECORD_OVERHEAD_BYTES);
    account.save();
    group.applyUpdate(SUBSTATION, new RecordWrite(1, data));
    group.applyUpdate(SUBSTATION, new RecordWrite(1, data));

    assertThatThrownBy(() -> group.applyUpdate(SUBSTATION, new RecordWrite(2, new byte[0])))
        .hasMessageContaining("exceeds its quota");
    group.applyUpdate(SUBSTATION, new RecordDeletion(1));
    assertThat(group.applyUpdate(SUBSTATION, new RecordWrite(2, data)).version()).isEqualTo(1);
  }
}
