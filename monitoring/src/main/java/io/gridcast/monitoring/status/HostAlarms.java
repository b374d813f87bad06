package io.gridcast.monitoring.status;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.AdminCodec;
import io.gridcast.wormhole.admin.CellStatus.Alarm;
import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** The alarms of a host's launcher, which reach the status through a file. Thread-safe. */
public final class HostAlarms {
  private final HostBundle bundle;
  private final LongSupplier nanoClock;
  private final Map<Alarm, Long> expiryNanos = new LinkedHashMap<>();

  /** The content of the file. */
  public record Content(List<Alarm> alarms) {}

  public HostAlarms(HostBundle bundle, LongSupplier nanoClock) {
    this.bundle = bundle;
    this.nanoClock = nanoClock;
  }

  /** Replaces any alarm of the same type and group. {@code group} is -1 for the whole host. */
  public synchronized void raiseAlarm(
      AlarmType type, int group, String message, Duration duration) {
    expiryNanos.keySet().removeIf(alarm -> alarm.type() == type && alarm.shard() == group);
    expiryNanos.put(
        new Alarm(type, group, bundle.getSlot(), message),
        nanoClock.getAsLong() + duration.toNanos());
  }

  /** Writes the active alarms unless the file has them. Call it periodically. */
  public synchronized void publishAlarms() throws IOException {
    expiryNanos.values().removeIf(nanos -> nanos <= nanoClock.getAsLong());
    List<Alarm> alarms = List.copyOf(expiryNanos.keySet());
    if (!alarms.equals(readAlarms(bundle))) {
      Path temporary = Path.of(getFile(bundle) + ".tmp");
      try (DataOutputStream output = new DataOutputStream(Files.newOutputStream(temporary))) {
        AdminCodec.writeMessage(output, new Content(alarms));
      }
      Files.move(temporary, getFile(bundle), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  static List<Alarm> readAlarms(HostBundle bundle) {
    try (DataInputStream input = new DataInputStream(Files.newInputStream(getFile(bundle)))) {
      return AdminCodec.readMessage(input, Content.class).alarms();
    } catch (IOException absentOrTorn) {
      return List.of();
    }
  }

  private static Path getFile(HostBundle bundle) {
    return bundle.getRunDirectory().resolve("alarms");
  }
}
