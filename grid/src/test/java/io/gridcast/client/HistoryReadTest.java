package io.gridcast.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridResults;
import io.gridcast.grid.message.HistoryEntry;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.protocol.Outcome;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** It is in this package for access to the scripted group. */
class HistoryReadTest extends LoopbackFixture {
  private static final long BASE = 1_900_000_000_000_000L;

  @Test
  void keepsTheAlarmsBeforeANewBaseAndOmitsThoseBeforeAGap() {
    GridEvent alarm = new GridEvent.Alarm(3, 1, new PointUpdate(PointId.ofNumber(1), 1));
    List<byte[]> rows =
        Stream.of(1L, 3L, 4L, BASE + 5, BASE + 6)
            .map(sequence -> new HistoryEntry(sequence, 1, alarm).encode())
            .toList();
    runInGroup(
        () -> group.application = operation -> new Outcome(true, GridResults.encodeList(rows)));

    assertThat(new GridClient(runtime.connect(bundle, 0)).readHistory(3).join())
        .map(HistoryEntry::sequence)
        .containsExactly(3L, 4L, BASE + 5, BASE + 6);
  }
}
