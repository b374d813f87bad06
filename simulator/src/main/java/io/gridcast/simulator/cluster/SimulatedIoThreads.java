package io.gridcast.simulator.cluster;

import io.gridcast.protocol.link.Network;
import io.gridcast.replica.ReplicaHandler;
import io.gridcast.replica.io.IoBridge;
import io.gridcast.replica.io.IoCore;
import io.gridcast.simulator.runtime.LinkNetwork;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * A replica's {@link IoCore}s. As in a process, either the ordering thread runs them or each has a
 * thread. The incarnation's key decides which, and seeds those threads' stalls.
 */
final class SimulatedIoThreads {
  private static final double STALL_PROBABILITY = 0.02;
  private static final long MAX_STALL_NANOS = 2 * Nanos.MILLISECOND;

  private final SimulatedProcess orderingThread;
  private final VerificationKey key;
  private final SeededRandom random;
  private final IoBridge bridge;
  private final List<IoCore> cores = new ArrayList<>();

  /** Empty if the ordering thread runs the cores. */
  private final List<SimulatedProcess> threads = new ArrayList<>();

  private boolean hasEvents;

  SimulatedIoThreads(
      SimulatedProcess orderingThread,
      VerificationKey key,
      boolean allowsThreads,
      Function<String, SimulatedProcess> threadFactory) {
    this.orderingThread = orderingThread;
    this.key = key;
    random = new SeededRandom(key.hashCode());
    bridge = new IoBridge(orderingThread::getMonotonicNanos);
    int threadCount = allowsThreads && random.nextBoolean(0.5) ? IoBridge.CORE_COUNT : 0;
    for (int index = 0; index < threadCount; index++) {
      threads.add(threadFactory.apply(orderingThread + ".io" + index));
    }
  }

  List<SimulatedProcess> getThreads() {
    return threads;
  }

  /** Creates the cores, and returns the ordering thread's view of {@code network}. */
  Network createCores(Network network) {
    for (int index = 0; index < IoBridge.CORE_COUNT; index++) {
      cores.add(threads.isEmpty() ? addHostedCore(index, network) : addThreadCore(index, network));
    }
    return bridge.wrapNetwork(network);
  }

  LinkNetwork.Endpoint getEndpoint(VerificationKey remoteKey) {
    int index = IoBridge.getCoreIndex(remoteKey);
    SimulatedProcess thread = threads.isEmpty() ? orderingThread : threads.get(index);
    return new LinkNetwork.Endpoint(orderingThread, thread, key, cores.get(index).getListener());
  }

  /** Runs one round of the ordering thread, and returns its next deadline. */
  long pollHandler(ReplicaHandler handler) {
    pollHostedCores();
    hasEvents = false;
    long deadlineNanos = bridge.pollHandler(handler);
    bridge.publishCommands();
    deadlineNanos = Math.min(deadlineNanos, pollHostedCores());
    return hasEvents ? orderingThread.getMonotonicNanos() : deadlineNanos;
  }

  private long pollHostedCores() {
    long deadlineNanos = Long.MAX_VALUE;
    for (int index = 0; threads.isEmpty() && index < cores.size(); index++) {
      deadlineNanos = Math.min(deadlineNanos, pollHostedCore(index));
    }
    return deadlineNanos;
  }

  private long pollHostedCore(int index) {
    return cores.get(index).poll(orderingThread.getMonotonicNanos());
  }

  private IoCore addHostedCore(int index, Network network) {
    return bridge.addCore(
        network,
        task -> {
          task.run();
          pollHostedCore(index);
        },
        task -> {
          task.run();
          hasEvents = true;
        });
  }

  private IoCore addThreadCore(int index, Network network) {
    SimulatedProcess thread = threads.get(index);
    IoCore core =
        bridge.addCore(
            network,
            task -> orderingThread.sendEvent(thread, 0, task),
            task -> thread.sendEvent(orderingThread, 0, task));
    thread.setPoller(
        nowNanos -> {
          stallRandomly(thread);
          return core.poll(thread.getMonotonicNanos());
        });
    return core;
  }

  private void stallRandomly(SimulatedProcess thread) {
    if (random.nextBoolean(STALL_PROBABILITY)) {
      thread.blockFor(random.nextLogUniform(Nanos.MICROSECOND, MAX_STALL_NANOS));
    }
  }
}
