package io.gridcast.wormhole.log;

import io.gridcast.base.TokenBucket;
import io.gridcast.wormhole.CoreSettings;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * What {@link Consensus} works on, all of it in memory.
 *
 * @param catchUpBudget the bytes of committed records and snapshots that may be sent
 * @param snapshotSource encodes the applied state
 */
record LogContext(
    CoreSettings settings,
    LogStore store,
    Peers peers,
    LinkMonitor links,
    TokenBucket catchUpBudget,
    BooleanSupplier isClockKnown,
    Supplier<Snapshot> snapshotSource) {}
