package io.gridcast.wormhole.core;

import java.util.function.Supplier;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.WormholePorts;

/** What all of one host's replicas share. */
record HostContext(
    int host,
    long bootId, Supplier<HistoryId> historyId,
    WormholePorts ports,
    CellState state,
    ReportOutbox outbox,
    Barriers barriers) {}
