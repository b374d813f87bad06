package io.gridcast.monitoring.source;

import io.gridcast.monitoring.status.HostCounters;
import io.gridcast.monitoring.status.HostHistory;
import io.gridcast.protocol.Placement;
import io.gridcast.wormhole.admin.WormholeStatus;
import java.util.List;

/** The body of a host's status endpoint. It has the placement, which an inventory file lacks. */
public record HostAnswer(
    WormholeStatus status,
    List<Placement.Shard> shards,
    HostCounters counters,
    HostHistory history) {}
