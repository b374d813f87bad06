package io.gridcast.simulator.cluster;

import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.replica.WormholePort;
import io.gridcast.simulator.check.Invariant;
import io.gridcast.simulator.runtime.CpuCost;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeNotice;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The Unix socket between one incarnation and its wormhole. The log checker sees all its traffic.
 */
final class WormholeSocket implements WormholePort {
  private static final long DELAY_NANOS = 20 * Nanos.MICROSECOND;
  private static final long EXIT_DELAY_NANOS = 2 * Nanos.MILLISECOND;
  private static final int NOTICE_BYTES = 64;

  private final Environment environment;
  private final SimulatedShard shard;
  private final SimulatedWormhole wormhole;
  private final SimulatedReplica replica;
  private int unreadCount;
  private long nextIndex;
  private WormholeNotice.@Nullable Welcome welcome;

  private boolean isBlocked;
  private boolean isConnected = true;

  WormholeSocket(
      Environment environment,
      SimulatedShard shard,
      SimulatedWormhole wormhole,
      SimulatedReplica replica) {
    this.environment = environment;
    this.shard = shard;
    this.wormhole = wormhole;
    this.replica = replica;
    replica
        .getProcess()
        .addExitAction(
            () ->
                replica
                    .getProcess()
                    .sendEvent(
                        wormhole.getProcess(),
                        EXIT_DELAY_NANOS,
                        () -> wormhole.handleExit(shard.getId(), this)));
  }

  SimulatedReplica getReplica() {
    return replica;
  }

  void disconnect() {
    isConnected = false;
  }

  @Override
  public void send(WormholeCall call) {
    if (replica.getProcess().isAlive()) {
      environment.getTrace().recordMessage(replica, call);
      shard.checkCall(replica, call);
      byte[] frame = call.encodeFrame();
      replica.getProcess().chargeCpu(CpuCost.LOCAL_MESSAGE, 0);
      long delayNanos = replica.getProcess().getWriterDelayNanos() + DELAY_NANOS;
      replica.getProcess().sendEvent(wormhole.getProcess(), delayNanos, () -> receiveCall(frame));
    }
  }

  boolean trySendNotice(WormholeNotice notice) {
    if (unreadCount * NOTICE_BYTES >= environment.getSettings().bufferBytes()) {
      isBlocked = true;
      return false;
    }
    sendNotice(notice);
    return true;
  }

  void sendNotice(WormholeNotice notice) {
    if (notice instanceof WormholeNotice.Welcome first) {
      welcome = first;
      nextIndex = first.checkpoint().index() + 1;
    } else if (notice instanceof LogEntry entry) {
      checkIndex(entry);
    }
    shard
        .getLog()
        .checkNotice(replica.getSlot(), Objects.requireNonNull(welcome).view().number(), notice);
    unreadCount++;
    wormhole.getProcess().chargeCpu(CpuCost.LOCAL_MESSAGE, 0);
    wormhole.getProcess().sendEvent(replica.getProcess(), DELAY_NANOS, () -> receiveNotice(notice));
  }

  /** The entries after a checkpoint that an operator has selected may be discarded. */
  private void checkIndex(LogEntry entry) {
    WormholeNotice.Welcome first = Objects.requireNonNull(welcome);
    boolean isPermittedGap =
        nextIndex == first.checkpoint().index() + 1
            && entry.index() <= first.viewIndex()
            && shard.isOlderCheckpointOrdered(first.view().number());
    if (entry.index() != nextIndex && !isPermittedGap) {
      throw Invariant.AGREEMENT.createViolation(
          "%s was sent %s, expected index=%d", replica, entry, nextIndex);
    }
    nextIndex = entry.index() + 1;
  }

  private void receiveNotice(WormholeNotice notice) {
    if (--unreadCount == 0 && isBlocked) {
      isBlocked = false;
      replica
          .getProcess()
          .sendEvent(
              wormhole.getProcess(),
              DELAY_NANOS,
              () -> wormhole.getCore().onReplicaWritable(shard.getId()));
    }
    replica.getProcess().chargeCpu(CpuCost.LOCAL_MESSAGE, 0);
    replica.handleNotice(notice);
  }

  private void receiveCall(byte[] frame) {
    if (isConnected) {
      wormhole.getProcess().chargeCpu(CpuCost.LOCAL_MESSAGE, 0);
      WormholeCall call;
      try {
        call = WormholeCall.readFrom(new Decoder(frame));
      } catch (MalformedDataException malformed) {
        replica.handleFailure(malformed);
        return;
      }
      wormhole.getCore().onReplicaCall(shard.getId(), replica.getIncarnation(), call);
    }
  }
}
