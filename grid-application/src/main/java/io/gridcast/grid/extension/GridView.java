package io.gridcast.grid.extension;

import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import java.util.List;
import java.util.Optional;

/** What a {@link GridExtension} can read of its group, during one call. */
public interface GridView {
  /** Returns the agreed time since the Unix epoch. */
  long getTimeMicros();

  /**
   * Checks that {@code substation} belongs to this group. The other methods find nothing for one
   * that does not.
   *
   * @throws io.gridcast.api.RejectedMessageException if it is in another group, or was never added
   */
  default void requireSubstation(int substation) {}

  /** Returns the point as a console would read it now. Check its quality before relying on it. */
  Optional<PointState> readPoint(int substation, PointId point);

  /**
   * Returns, oldest first, the commands whose effect the points may not show yet: the unexpired
   * ones, and for 10 more minutes those that are claimed and have no result. A command counts as
   * claimed if it {@link CommandState#mayBeClaimed may be}.
   */
  List<CommandState> listRecentCommands(int substation);

  /**
   * Returns, oldest first, the retained commands that have a {@link CommandState#refusal} and
   * expire after {@code afterMicros}. No hook reports a tag or a cancellation, so ask before
   * repeating a command.
   */
  default List<CommandState> listStoppedCommands(int substation, long afterMicros) {
    return listRecentCommands(substation).stream()
        .filter(state -> !state.refusal().isEmpty() && state.issued().expiryMicros() > afterMicros)
        .toList();
  }

  /** Returns the extension's own value of {@code key} in this group. */
  Optional<byte[]> readValue(String key);
}
