package io.gridcast.monitoring.status;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.CellStatus.Alarm;
import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** The alarms of a host's launcher, which reach the status through a file. Thread-safe. */
public final class HostAlarms {
  private static final StatusFile<Content> FILE =
      new StatusFile<>("alarms", Content.class, new Content(List.of()));

  private final HostBundle bundle;
  private final LongSupplier nanoClock;
  private final Map<Alarm, Long> expiryNanos = new LinkedHashMap<>();

  /** The content of the file. */
  public record Content(List<Alarm> alarms) {}

  public HostAlarms(HostBundle bundle, LongSupplier nanoClock) {
    this.bundle = bundle;
    this.nanoClock = nanoClock;
  }

  /** Replaces any alarm of the same type and shard. {@code shard} is -1 for the whole host. */
  public synchronized void raiseAlarm(
      AlarmType type, int shard, String message, Duration duration) {
    expiryNanos.keySet().removeIf(alarm -> alarm.type() == type && alarm.shard() == shard);
    expiryNanos.put(
        new Alarm(type, shard, bundle.getSlot(), message),
        nanoClock.getAsLong() + duration.toNanos());
  }

  /** Writes the active alarms unless the file has them. Call it periodically. */
  public synchronized void publishAlarms() throws IOException {
    expiryNanos.values().removeIf(nanos -> nanos <= nanoClock.getAsLong());
    FILE.writeValue(bundle, new Content(List.copyOf(expiryNanos.keySet())));
  }

  static List<Alarm> readAlarms(HostBundle bundle) {
    return FILE.readValue(bundle).alarms();
  }
}
