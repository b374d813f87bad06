package io.gridcast.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.grid.application.InMemoryGroup;
import io.gridcast.grid.message.AlarmAcknowledgement;
import io.gridcast.grid.message.AlarmEntry;
import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.ConnectionStatus;
import io.gridcast.grid.message.Derivation;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.LateUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.RecordWrite;
import io.gridcast.grid.message.TagSet;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The resource has one message of each kind of release 0.3.0's gateway, and the rows that its
 * application stored for them. The encodings of release 0.2.0 are a subset.
 */
class GridMigrationTest {
  private static final ClientId SUBSTATION = ClientId.ofSubstation(3);

  private final InMemoryGroup group = new InMemoryGroup();
  private final List<GridUpdate<?>> retainedUpdates = new ArrayList<>();

  @BeforeEach
  void migrateReleasedData() throws IOException {
    try (InputStream input = getClass().getResourceAsStream("/gateway-data-0.3.0.txt")) {
      for (String line :
          new String(input.readAllBytes(), StandardCharsets.UTF_8).lines().toList()) {
        String[] fields = line.split(" ", -1);
        byte[] bytes = HexFormat.of().parseHex(fields[1]);
        if (fields[0].equals("update")) {
          retainedUpdates.add(GridUpdate.decode(GridMigration.migrateStreamUpdate(bytes)));
          continue;
        }
        byte[] value = GridMigration.migrateRow(bytes, HexFormat.of().parseHex(fields[2]));
        if (value != null) {
          group.put(bytes, value);
        }
        if (bytes[0] == AlarmListMigration.HISTORY_TABLE) {
          AlarmListMigration.addHistoryRow(value, group::get, group::put);
        }
      }
    }
  }

  @Test
  void keepsPointsHistoryAndRecords() {
    assertThat(group.answerQuery(SUBSTATION, new GridQuery.ListPoints(3, null)))
        .map(
            state ->
                "%s=%s version=%d %s"
                    .formatted(
                        state.point(), state.value(), state.version(), state.quality().getFlags()))
        .containsExactly(
            "1=1.0 version=2 [NOT_TOPICAL]",
            "2=1.0 version=1 [NOT_TOPICAL]",
            "3=1.0 version=1 [NOT_TOPICAL]",
            "4=1.0 version=1 [NOT_TOPICAL]",
            "frequency=50.0 version=1 []");
    assertThat(group.answerQuery(SUBSTATION, new GridQuery.ReadHistory(3, 0)))
        .map(entry -> ((GridEvent.Alarm) entry.event()).possibleRepeat())
        .containsExactly(false, false, true, true);
    assertThat(group.answerQuery(SUBSTATION, new GridQuery.ReadRecord(3, 1)).orElseThrow().data())
        .containsExactly(2);
  }

  @Test
  void listsRetainedAlarmsAndAcceptsOperatorActions() {
    ClientId console = ClientId.ofConsole(0);
    GridQuery.ListAlarms query = new GridQuery.ListAlarms(PointRange.ALL, true);
    List<AlarmEntry> entries = group.answerQuery(console, query).entries();
    assertThat(entries.stream().mapToLong(entry -> entry.lastOccurrence().number()).sum())
        .isEqualTo(4);
    entries.forEach(entry -> group.applyUpdate(console, new AlarmAcknowledgement(entry, "ana")));
    assertThat(group.answerQuery(console, query).entries()).isEmpty();
    assertThat(
            group.applyUpdate(console, new TagSet(3, PointId.ofNumber(1), "crew", "")).tagNumber())
        .isEqualTo(4 + entries.size() + 1);
  }

  @Test
  void newGatewayLabelsReplayAndComparesWithOldValues() {
    GatewayLeaseState lease =
        group.applyUpdate(SUBSTATION, new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.ACQUIRE, 9));
    assertThat(lease.missingHeartbeatCount()).isEqualTo(40);
    assertThat(group.getGroupStream()).filteredOn(PointUpdate.class::isInstance).hasSize(3);
    List<ConnectionRecord> records =
        List.of(
            new ConnectionRecord.Values(
                Evidence.REPORT, true, List.of(createObject(2, 1).withSourceTime(7))),
            new ConnectionRecord.Values(
                Evidence.INTERROGATION, false, List.of(createObject(1, 1), createObject(3, 0))));
    group.applyUpdate(SUBSTATION, new ConnectionAppend(9, lease.connectionId(), 0, 0, records));
    assertThat(group.getAlarms())
        .map(GridEvent.Alarm.class::cast)
        .allMatch(GridEvent.Alarm::possibleRepeat)
        .map(alarm -> alarm.update().point().number())
        .containsExactly(2, 3);
  }

  @Test
  void retainedUpdatesKeepTheirContentLabelsAndTimeouts() {
    Derivation topical = new Derivation(null, false, 4000);
    Derivation repeated = new Derivation(null, true, 0);
    Quality notTopical = Quality.GOOD.withFlag(Quality.Flag.NOT_TOPICAL);
    assertThat(retainedUpdates)
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactly(
            new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.ACQUIRE, 5),
            createObject(1, 1).withAlarm(false).withDerivation(topical),
            createObject(2, 1).withSourceTime(7).withDerivation(topical),
            createObject(3, 1).withDerivation(topical),
            new ConnectionStatus(1, ConnectionStatus.LeaseEffect.RENEW, 4000),
            createObject(4, 1).withDerivation(repeated),
            new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.RELEASE, 5),
            createObject(1, 1).withAlarm(false).withQuality(notTopical),
            new LateUpdate(createObject(2, 1).withQuality(notTopical).withDerivation(repeated)),
            new PointUpdate(PointId.parse("frequency"), 50).withAttachment(new byte[] {1}),
            new RecordWrite(1, new byte[] {2}),
            new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.ACQUIRE, 6));
  }

  private static PointUpdate createObject(int address, int value) {
    return new PointUpdate(PointId.ofNumber(address), value)
        .withType(PointType.SINGLE)
        .withAlarm(true);
  }
}
