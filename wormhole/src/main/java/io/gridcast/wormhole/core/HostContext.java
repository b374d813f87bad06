package io.gridcast.wormhole.core;

import io.gridcast.wormhole.WormholePorts;
import io.gridcast.wormhole.api.HistoryId;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/** What all of one host's replicas share. */
record HostContext(
    int host,
    long bootId,
    long swapDelayNanos,
    Supplier<HistoryId> historyId,
    IntToLongFunction getLastBootId,
    WormholePorts ports,
    CellState state,
    ReportOutbox outbox,
    Barriers barriers,
    SharedFlush sharedFlush,
    LaunchAdmission launchAdmission) {}
