package io.gridcast.replica;

import io.gridcast.replica.clients.Clients;
import io.gridcast.replica.delivery.ApplyScheduler;
import io.gridcast.replica.delivery.BatchFetcher;
import io.gridcast.replica.execution.Applications;
import io.gridcast.replica.ordering.Ordering;
import java.util.function.LongSupplier;

/**
 * The parts of a replica that exist once, and to which each group attaches itself.
 *
 * @param undispatchedStartNanos when the oldest entry that may concern any group arrived
 */
record ShardParts(
    ReplicaContext context,
    Applications applications,
    Ordering ordering,
    BatchFetcher fetcher,
    ApplyScheduler scheduler,
    Clients clients,
    LongSupplier undispatchedStartNanos) {}
