package io.gridcast.grid.extension;

import io.gridcast.grid.message.Command;

/** What a {@link GridExtension} can change in its group, during one call. */
public interface GridContext extends GridView {
  /** The limit on the UTF-8 of a key, and of a timer's name. */
  int MAX_KEY_BYTES = 128;

  /** The limit on the extension's keys and values in one group. */
  int MAX_STATE_BYTES = 1 << 20;

  int MAX_TIMERS_PER_SUBSTATION = 64;

  /**
   * Issues {@code command}, with the extension's name as its operator.
   *
   * @throws io.gridcast.api.RejectedMessageException if a tag, a selection, a full outbox or {@link
   *     GridExtension#validateCommand} refuses it. The caller may catch it and go on.
   */
  Command.Receipt sendCommand(Command command);

  /**
   * Raises the alarm {@code extension/NAME} of {@code substation}, unless it is active already.
   * Each name counts towards the substation's points.
   *
   * @param value what the entry shows
   * @param priority from 1, the most urgent, to 255; 0 for none
   */
  default void raiseAlarm(int substation, String name, double value, int priority) {
    throw new UnsupportedOperationException("this GridContext does not implement raiseAlarm");
  }

  /**
   * Ends an alarm of {@link #raiseAlarm} if it is active. The consoles' event has {@code value}.
   */
  default void clearAlarm(int substation, String name, double value) {
    throw new UnsupportedOperationException("this GridContext does not implement clearAlarm");
  }

  void writeValue(String key, byte[] value);

  void deleteValue(String key);

  /** Has {@link GridExtension#onTimer} called once. It replaces the timer with these names. */
  void setTimer(int substation, String name, long dueMicros);

  void cancelTimer(int substation, String name);
}
