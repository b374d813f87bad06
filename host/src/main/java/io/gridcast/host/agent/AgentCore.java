package io.gridcast.host.agent;

import io.gridcast.base.Decoder;
import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.link.AgentFrame;
import io.gridcast.wormhole.link.AgentRequest;
import io.gridcast.wormhole.link.ImageError;
import io.gridcast.wormhole.tools.AgentCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The agent's end of one connection to its wormhole, without I/O. It is not thread-safe. */
public final class AgentCore {
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Keeps a count of free bytes within what the wormhole accepts. */
  private static final long MAX_FREE_BYTES = 1L << 62;

  private final List<Integer> shards;
  private final Supervisor supervisor;
  private final LongSupplier transferRate;
  private final Consumer<AgentFrame> sender;

  /** The incarnations whose exit is not reported yet. */
  private final Map<ReplicaEndpoint, ReplicaLaunch> launches = new HashMap<>();

  private long reportAtNanos = Long.MIN_VALUE;

  /** Sends the first frame. {@code markedCellId} is the cell to which the directories belong. */
  public AgentCore(
      CellId markedCellId,
      List<Integer> shards,
      Supervisor supervisor,
      LongSupplier transferRate,
      Consumer<AgentFrame> sender) {
    this.shards = shards;
    this.supervisor = supervisor;
    this.transferRate = transferRate;
    this.sender = sender;
    sender.accept(new AgentFrame.Hello(AgentFrame.VERSION, markedCellId));
  }

  public void onFrame(byte[] frame) {
    AgentRequest request = AgentCodec.readRequest(new Decoder(frame));
    if (request instanceof AgentRequest.Start start) {
      startReplica(start.launch(), start.token());
    } else if (request instanceof AgentRequest.Watch watch) {
      supervisor.watchReplica(watch.endpoint());
    } else if (request instanceof AgentRequest.Kill kill) {
      ReplicaLaunch launch = launches.get(kill.endpoint());
      if (launch != null) {
        reportExit(launch, ImageError.NONE); // First, since the kill may free space.
      }
      supervisor.killReplica(kill.endpoint());
    } else if (request instanceof AgentRequest.Erase erase) {
      supervisor.eraseDirectory(erase.endpoint(), () -> sendReport(erase.endpoint().shard()));
    } else if (request instanceof AgentRequest.CheckImage check) {
      supervisor.checkImage(
          check.image(),
          error -> sender.accept(new AgentFrame.ImageChecked(check.checkNumber(), error)));
    }
  }

  /** Returns when to call again. */
  public long poll(long nowNanos) {
    if (nowNanos >= reportAtNanos) {
      reportAtNanos = nowNanos + REPORT_INTERVAL_NANOS;
      shards.forEach(this::sendReport);
    }
    return reportAtNanos;
  }

  private void startReplica(ReplicaLaunch launch, long token) {
    launches.put(launch.getEndpoint(), launch);
    supervisor.startReplica(
        launch,
        token,
        new Supervisor.Listener() {
          @Override
          public void onRunning(long pid) {
            sendReport(launch.shard());
            sender.accept(new AgentFrame.Running(launch.shard(), launch.incarnation(), pid));
          }

          @Override
          public void onExited(ImageError error) {
            reportExit(launch, error);
          }
        });
  }

  private void reportExit(ReplicaLaunch launch, ImageError error) {
    if (launches.remove(launch.getEndpoint(), launch)) {
      sendReport(launch.shard());
      sender.accept(new AgentFrame.Exited(launch.shard(), launch.incarnation(), error));
    }
  }

  private void sendReport(int shard) {
    int directoryMask = 0;
    for (int index = 0; index < Member.ENDPOINT_COUNT; index++) {
      directoryMask |= supervisor.hasDirectory(new ReplicaEndpoint(shard, index)) ? 1 << index : 0;
    }
    long freeBytes = Math.min(MAX_FREE_BYTES, supervisor.getFreeBytes());
    sender.accept(new AgentFrame.Report(shard, directoryMask, freeBytes, transferRate.getAsLong()));
  }
}
