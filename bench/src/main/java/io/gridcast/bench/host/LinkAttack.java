package io.gridcast.bench.host;

import io.gridcast.bench.BenchException;
import io.gridcast.bench.RunClock;
import io.gridcast.bench.workload.Fault;
import io.gridcast.host.agent.LinkConnector;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Random;

/**
 * What the kind {@code hostile_host} does besides running hostile replicas: it sends random bytes
 * to each port of its own wormhole's machine, and orders the rebuild of a correct host's slot.
 */
final class LinkAttack {
  private static final long ROUND_MICROS = 20_000;
  private static final int MAX_BYTES = 256;

  private final HostContext context;
  private final Fault fault;

  LinkAttack(HostContext context, Fault fault) {
    this.context = context;
    this.fault = fault;
  }

  void runFault() throws IOException, InterruptedException {
    if (!fault.slots().contains(context.getSlot())) {
      return;
    }
    HostBundle bundle = context.getBundle();
    InetSocketAddress firstAddress = bundle.host().resolveAgentAddress();
    AdminClient adminClient = bundle.createAdminClient(Duration.ofSeconds(1));
    Random random = new Random(context.workload().seed() + context.index());
    RunClock clock = context.clock();
    clock.sleepUntil(RunClock.toMicros(fault.startSeconds()));
    while (clock.getMicros() < RunClock.toMicros(fault.endSeconds())) {
      for (int offset = 0; offset < HostSpec.LINK_PORT_COUNT; offset++) {
        sendRandomBytes(
            new InetSocketAddress(firstAddress.getAddress(), firstAddress.getPort() + offset),
            random);
      }
      if (tryOrderRebuild(adminClient, bundle.getShardIds().get(0))) {
        throw new BenchException(fault + ": the wormhole accepted an order from its host");
      }
      clock.sleepUntil(clock.getMicros() + ROUND_MICROS);
    }
  }

  private static void sendRandomBytes(InetSocketAddress address, Random random) {
    byte[] bytes = new byte[random.nextInt(MAX_BYTES)];
    random.nextBytes(bytes);
    try (SocketChannel connection = LinkConnector.connectTo(address)) {
      connection.write(ByteBuffer.wrap(bytes));
    } catch (IOException ignored) {
      // The wormhole has refused the connection, or another fault has stopped it.
    }
  }

  private boolean tryOrderRebuild(AdminClient adminClient, int shard) {
    int slot = 0;
    while (fault.slots().contains(slot)) {
      slot++;
    }
    try {
      adminClient.orderRebuild(shard, slot, true);
      return true;
    } catch (IOException | RefusedException e) {
      return false;
    }
  }
}
