package io.gridcast.wormhole.core;

import io.gridcast.wormhole.AgentPorts;
import io.gridcast.wormhole.WormholePorts;
import io.gridcast.wormhole.log.CellLog;

/** What all of one host's replicas share. {@code bootId} is the id of the agent's connection. */
record HostContext(
    int host,
    long bootId,
    long swapDelayNanos,
    CellLog log,
    WormholePorts ports,
    AgentPorts agent,
    CellState state,
    ReportOutbox outbox,
    Barriers barriers,
    LaunchAdmission launchAdmission) {}
