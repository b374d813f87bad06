package io.gridcast.bench.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Enrollment;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.Transaction;
import io.gridcast.bench.workload.RecordLayout;
import io.gridcast.bench.workload.Workload;
import io.gridcast.bench.workload.WorkloadReader;
import io.gridcast.grid.application.GridStateMachine;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.RecordInfo;
import io.gridcast.replica.execution.MemoryStateStore;
import io.gridcast.replica.execution.StateKeys;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateSeederTest {
  /** Group 0 has 3 substations, and the others have 2. */
  private static final Workload WORKLOAD =
      WorkloadReader.parse(
          "test",
          """
          duration_s = 1
          groups = 3
          substations = 7
          consoles = 1
          rate_per_s = 1
          state = [{mib = 1, record_bytes = 4000, seeded = true}]
          """,
          WorkloadReader.Overrides.NONE);

  private final StateMachine application = new RecordKeyMapper(new GridStateMachine(), 3);
  private final MemoryStateStore rows = new MemoryStateStore();
  private final Transaction transaction =
      SeededReplicaMain.createProxy(
          Transaction.class,
          (proxy, method, arguments) ->
              switch (method.getName()) {
                case "get" -> rows.get((byte[]) arguments[0]);
                case "put" -> rows.entries.put((byte[]) arguments[0], (byte[]) arguments[1]);
                case "scan" ->
                    rows.scan((byte[]) arguments[0], (byte[]) arguments[1], (int) arguments[2]);
                default -> Enrollment.PROVISIONED;
              });

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void seedsTheRowsThatEachGroupsPreloadWouldWrite(int group) {
    loadRecords(RecordLayout.create(WORKLOAD, group));
    MemoryStateStore seededRows = new MemoryStateStore();
    StateSeeder.writeRows(
        RecordLayout.create(WORKLOAD, 0),
        (key, value) -> {
          if (key[0] == StateKeys.APPLICATION) {
            seededRows.put(Arrays.copyOfRange(key, 1, key.length), value);
          }
        });
    assertThat(formatRecordRows(seededRows)).hasSize(2 * 258).isEqualTo(formatRecordRows(rows));
  }

  @Test
  void listsOnlyTheRecordsOfOneSubstation() {
    loadRecords(RecordLayout.create(WORKLOAD, 2));
    GridQuery.ListRecords query = new GridQuery.ListRecords(2, 126);
    List<RecordInfo> records =
        query.decodeResult(
            application.answerQuery(
                new Message(ClientId.ofSubstation(2), 1, 0, query.encode()), transaction));
    assertThat(records).map(RecordInfo::recordNumber).containsExactly(126L, 127L, 128L);
  }

  private void loadRecords(RecordLayout layout) {
    for (int substation : layout.substations().subList(0, layout.getOwnerCount())) {
      for (long number = 0;
          number < layout.countRecords(substation);
          number += layout.getBatchSize(substation, number)) {
        byte[] update = layout.createPreloadUpdate(substation, number).encode();
        application.applyUpdate(
            new Message(ClientId.ofSubstation(substation), 1, 0, update), transaction);
      }
    }
  }

  private static Map<String, String> formatRecordRows(MemoryStateStore store) {
    Map<String, String> text = new TreeMap<>();
    HexFormat hex = HexFormat.of();
    store
        .entries
        .tailMap(new byte[] {RecordKeyMapper.INDEX_TABLE})
        .forEach((key, value) -> text.put(hex.formatHex(key), hex.formatHex(value)));
    return text;
  }
}
