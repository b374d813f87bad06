package io.gridcast.replica;

import io.gridcast.protocol.link.Network;
import io.gridcast.replica.batchlog.BatchLog;
import io.gridcast.storage.ShardStore;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.Verifier;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Everything outside a replica's core. The process and the simulator each supply their own.
 *
 * @param key the public half of the incarnation's TLS key
 * @param backgroundExecutor runs optional work beside the core, or drops it; no result depends on
 *     which
 * @param clock monotonic nanoseconds, for measuring the core's own blocking calls
 * @param random a source that peers cannot predict
 */
public record ReplicaPorts(
    VerificationKey key,
    Network network,
    WormholePort wormhole,
    BatchLog batchLog,
    ShardStore shardStore,
    Verifier verifier,
    Executor backgroundExecutor,
    LongSupplier clock,
    ThreadClock threadClock,
    LongSupplier random,
    HostPort host) {

  public ReplicaPorts withWormhole(WormholePort port) {
    return new ReplicaPorts(
        key,
        network,
        port,
        batchLog,
        shardStore,
        verifier,
        backgroundExecutor,
        clock,
        threadClock,
        random,
        host);
  }
}
