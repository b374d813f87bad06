package io.gridcast.grid.client;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.MalformedDataException;
import io.gridcast.client.StreamCursor;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.protocol.Event;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One group's part of a {@link FleetCursor}.
 *
 * @param unlisted the points that the snapshot has yet to give, or null if none is in progress
 * @param isFirstSnapshot whether the listener knows nothing of {@code unlisted}
 */
record GroupPosition(StreamCursor stream, @Nullable PointRange unlisted, boolean isFirstSnapshot) {
  GroupPosition withStream(StreamCursor value) {
    return new GroupPosition(value, unlisted, isFirstSnapshot);
  }

  GroupPosition withUnlisted(@Nullable PointRange value) {
    return new GroupPosition(stream, value, isFirstSnapshot && value != null);
  }

  /**
   * Returns whether {@code event} is an update that a later page of the snapshot includes. A
   * point's state does not show that it has had an alarm.
   */
  boolean isIncludedInSnapshot(Event event) {
    ClientId sender = event.sender();
    if (unlisted == null
        || !isFirstSnapshot
        || event.kind() != Event.Kind.UPDATE
        || sender == null
        || sender.role() != Role.SUBSTATION
        || sender.index() < unlisted.firstSubstation()) {
      return false;
    }
    PointId lastListed =
        sender.index() == unlisted.firstSubstation() ? unlisted.afterPoint() : null;
    try {
      return GridUpdate.decode(event.payload()) instanceof PointUpdate update
          && !update.alarm()
          && (lastListed == null
              || Arrays.compareUnsigned(update.point().encode(), lastListed.encode()) > 0);
    } catch (MalformedDataException e) { // The application has further messages.
      return false;
    }
  }
}
