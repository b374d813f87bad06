package io.gridcast.fuzz;

import io.gridcast.cli.grid.JsonLinesTargets;
import io.gridcast.grid.application.GridTargets;
import io.gridcast.host.LinkTargets;
import io.gridcast.protocol.transport.FramingTargets;
import io.gridcast.storage.transfer.LsmTargets;
import io.gridcast.storage.transfer.StorageTargets;
import io.gridcast.wormhole.core.CoreTargets;
import io.gridcast.wormhole.log.LogTargets;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** All targets. One for package-private code is in that code's package. */
final class FuzzTargets {
  private FuzzTargets() {}

  static List<FuzzTarget> listTargets() throws IOException {
    return Stream.of(
            WireTargets.listTargets(),
            FileTargets.listTargets(),
            List.of(
                Iec104Target.createTarget(),
                Iec104ServerTarget.createTarget(),
                ReplicaScript.createTarget(),
                MultiplexScript.createTarget()),
            LinkTargets.listTargets(),
            LogTargets.listTargets(),
            CoreTargets.listTargets(),
            FramingTargets.listTargets(),
            StorageTargets.listTargets(),
            LsmTargets.listTargets(),
            BackupTargets.listTargets(),
            GridTargets.listTargets(),
            JsonLinesTargets.listTargets())
        .flatMap(List::stream)
        .toList();
  }

  static FuzzTarget getTarget(String name) throws IOException {
    List<FuzzTarget> targets = listTargets();
    return targets.stream()
        .filter(target -> target.name().equals(name))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("target=" + name + " is not one of " + targets));
  }
}
