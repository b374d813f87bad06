package io.gridcast.monitoring.status;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.CellStatus.Alarm;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the launcher of a wormhole adds to its status. A host has a copy from its separate wormhole.
 *
 * @param alarms those of a separate wormhole's machine, in a copy; otherwise empty
 * @param receiveDropCount the datagrams that the kernel has dropped at the control socket
 */
public record LauncherReport(List<Alarm> alarms, long receiveDropCount) {
  private static final StatusFile<LauncherReport> FILE =
      new StatusFile<>("launcher-report", LauncherReport.class, new LauncherReport(List.of(), 0));

  /** Returns the copy for the host of the wormhole that runs from {@code wormholeBundle}. */
  public static LauncherReport createCopy(HostBundle wormholeBundle) {
    List<Alarm> alarms =
        Stream.concat(
                HostAlarms.readAlarms(wormholeBundle).stream(),
                DiskAlarms.listSpaceAlarms(wormholeBundle, 0).stream())
            .map(
                alarm ->
                    new Alarm(
                        alarm.type(),
                        alarm.shard(),
                        alarm.slot(),
                        "on the wormhole's machine of %s: %s"
                            .formatted(wormholeBundle.host().name(), alarm.message())))
            .toList();
    return new LauncherReport(alarms, readReport(wormholeBundle).receiveDropCount());
  }

  public static LauncherReport readReport(HostBundle bundle) {
    return FILE.readValue(bundle);
  }

  public void publishReport(HostBundle bundle) throws IOException {
    FILE.writeValue(bundle, this);
  }
}
