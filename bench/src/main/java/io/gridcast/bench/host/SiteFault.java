package io.gridcast.bench.host;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.network.FilterTable;
import io.gridcast.bench.network.SiteFilter;
import io.gridcast.bench.result.IncarnationId;
import io.gridcast.bench.workload.Fault;
import io.gridcast.bench.workload.Network;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** The kind {@code partition_site}. Each host of the site drops its own packets. */
final class SiteFault {
  private final HostContext context;
  private final Fault fault;

  SiteFault(HostContext context, Fault fault) {
    this.context = context;
    this.fault = fault;
  }

  void runFault() throws IOException, InterruptedException {
    long dueMicros = RunClock.toMicros(fault.startSeconds());
    if (dueMicros < context.resumedMicros()) {
      return;
    }
    context.clock().sleepUntil(dueMicros - HostContext.LEAD_MICROS);
    List<Integer> slots = fault.selectsWorst() ? listCoordinatorSite() : fault.slots();
    if (!slots.contains(context.getSlot())) {
      return;
    }
    String chains =
        SiteFilter.formatChains(context.getBundle().inventory(), context.getBundle().host(), slots);
    try (FilterTable filter = new FilterTable()) {
      List<IncarnationId> victims = context.listReplicas();
      context.clock().sleepUntil(dueMicros);
      long startMicros = context.clock().getMicros();
      filter.addDefinitions(chains);
      long droppedCount =
          filter.countPacketsUntil(context.clock(), RunClock.toMicros(fault.endSeconds()));
      context.recordStrike(
          fault,
          "host " + context.index(),
          Stream.concat(victims.stream(), context.listReplicas().stream()).distinct().toList(),
          startMicros,
          droppedCount,
          "dropped " + droppedCount + " packets");
    }
  }

  private List<Integer> listCoordinatorSite() {
    Network network = context.workload().network();
    int coordinator = context.control().findCoordinator();
    return coordinator < 0 ? List.of() : network.listSlots(network.getSite(coordinator));
  }
}
