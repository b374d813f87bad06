package io.gridcast.grid.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Transaction;
import io.gridcast.client.StreamCursor;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.protocol.Event;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupPositionTest {
  private static final StreamCursor STREAM =
      StreamCursor.parse("v2/0000000000000001/0000000000000002/0/console-0/GROUP/1/0/1/0/0/0");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstSnapshotIncludesAnUpdateUnlessItIsAnAlarm(boolean isAlarm) {
    Event event =
        new Event(
            1,
            1,
            1,
            Transaction.NO_EXPIRY,
            Event.Kind.UPDATE,
            Transaction.DEFAULT_TOPIC,
            ClientId.ofSubstation(0),
            new PointUpdate(PointId.ofNumber(501), 1).withAlarm(isAlarm).encode());

    assertThat(new GroupPosition(STREAM, PointRange.ALL, true).isIncludedInSnapshot(event))
        .isEqualTo(!isAlarm);
  }
}
