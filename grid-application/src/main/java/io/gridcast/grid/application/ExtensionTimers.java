package io.gridcast.grid.application;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridcast.api.RejectedMessageException;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.grid.extension.GridContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An extension's timers at one substation, in the order in which they fire. */
final class ExtensionTimers implements Encodable {
  static final long NONE_DUE = Long.MAX_VALUE;

  private record Timer(byte[] name, long dueMicros) {}

  private final List<Timer> timers = new ArrayList<>();

  void setTimer(String name, long dueMicros) {
    cancelTimer(name);
    if (timers.size() == GridContext.MAX_TIMERS_PER_SUBSTATION) {
      throw new RejectedMessageException(
          "the extension has reached its quota of " + timers.size() + " timers at a substation");
    }
    int index = 0;
    while (index < timers.size() && timers.get(index).dueMicros <= dueMicros) {
      index++;
    }
    timers.add(index, new Timer(ExtensionView.encodeKey(name), dueMicros));
  }

  void cancelTimer(String name) {
    byte[] encodedName = ExtensionView.encodeKey(name);
    timers.removeIf(timer -> Arrays.equals(timer.name, encodedName));
  }

  long getNextDueMicros() {
    return timers.isEmpty() ? NONE_DUE : timers.get(0).dueMicros;
  }

  /** Removes the first timer, and returns its name. */
  String takeNextTimer() {
    return new String(timers.remove(0).name, UTF_8);
  }

  void readTimers(Decoder decoder) {
    for (int count = decoder.getInt(); count > 0; count--) {
      timers.add(new Timer(decoder.getBytes(GridContext.MAX_KEY_BYTES), decoder.getLong()));
    }
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putInt(timers.size());
    for (Timer timer : timers) {
      encoder.putBytes(timer.name).putLong(timer.dueMicros);
    }
  }
}
