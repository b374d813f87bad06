package io.gridcast.replica.process;

import io.gridcast.protocol.transport.CoreHandle;
import io.gridcast.protocol.transport.ElasticLoops;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.protocol.transport.TlsNetwork;
import io.gridcast.replica.io.IoBridge;
import io.gridcast.replica.io.IoCore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Runs a replica's {@link IoCore}s on real sockets. Its methods belong to the ordering thread. */
final class IoThreads {
  private final TlsNetwork network;
  private final ElasticLoops loops;
  private final List<TlsNetwork.Receiver> receivers = new ArrayList<>();

  /** {@code network} keeps the links that the ordering thread dials. */
  IoThreads(CoreHandle orderingHandle, TlsNetwork network, IoBridge bridge) {
    this.network = network;
    loops =
        new ElasticLoops(
            orderingHandle.getLoop(),
            IoBridge.CORE_COUNT,
            "link-io",
            ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
    for (EventLoop loop : loops.getLoops()) {
      CoreHandle handle = loop.createHandle();
      TlsNetwork part = network.createPart(handle, IoBridge.CORE_COUNT);
      IoCore core =
          bridge.addCore(
              part, createHandover(handle::wake), createHandover(orderingHandle::wakeAfterPause));
      handle.start(core::poll);
      receivers.add(new TlsNetwork.Receiver(part, core.getListener()));
    }
  }

  private static Executor createHandover(Runnable waker) {
    return task -> {
      task.run();
      waker.run();
    };
  }

  void listenAt(InetSocketAddress address) throws IOException {
    network.listenAndRoute(address, remoteKey -> receivers.get(IoBridge.getCoreIndex(remoteKey)));
  }

  void balanceThreads(long nowNanos) {
    loops.balanceThreads(nowNanos);
  }

  /** Returns the bytes that all links have written, the dialed ones included. */
  long getSentBytes() {
    return network.getSentBytes()
        + receivers.stream().mapToLong(receiver -> receiver.network().getSentBytes()).sum();
  }
}
