package io.gridcast.wormhole.core;

import io.gridcast.base.Encoder;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.log.CellLog;
import io.gridcast.wormhole.log.ChannelBudget;
import io.gridcast.wormhole.log.ChannelBudget.Share;
import java.util.HashMap;
import java.util.Map;

/** Packs what this host tells the coordinator into as few frames as possible. */
final class ReportOutbox {
  /** A vote with its part of a full frame's overhead. */
  private static final int VOTE_BYTES = 70;

  /** Each voter's rate, at which all together fit the votes' share of the channel. */
  final double votesPerSecond;

  /** The time after which a report that has had no effect is sent again. */
  final long retransmitNanos;

  private final CellLog log;
  private final Map<Integer, Long> byteCounts = new HashMap<>();

  /** Never full, so that {@code toBytes} returns a copy. */
  private final Encoder pending = new Encoder(CellLog.MAX_REPORT_BYTES + 1);

  ReportOutbox(CoreSettings settings, CellLog log) {
    this.log = log;
    double bytesPerVoter =
        settings.controlBytesPerSecond() * Share.VOTES.fraction / settings.shards().size();
    votesPerSecond = Math.min(Budgets.VOTES_PER_SECOND, bytesPerVoter / VOTE_BYTES);
    retransmitNanos = settings.electionTimeout().toNanos() * 3 / 4;
  }

  /** Returns false if there is no coordinator, or the command's share of the budget is spent. */
  boolean trySend(Command command) {
    Share share = command instanceof Command.Batch ? Share.VOTES : Share.MEMBERSHIP;
    if (!log.canSendReports() || !log.getBudget().isAvailable(share)) {
      return false;
    }
    byte[] bytes = command.encode();
    if (pending.getSize() + bytes.length > CellLog.MAX_REPORT_BYTES) {
      flush();
    }
    if (!log.isReceivingReports()) {
      log.getBudget()
          .chargeBytes(
              share,
              bytes.length + (pending.getSize() == 0 ? ChannelBudget.FRAME_OVERHEAD_BYTES : 0));
      countBytes(command, bytes.length);
    }
    pending.putFixedBytes(bytes);

    return true;
  }

  void flush() {
    if (pending.getSize() > 0) {
      log.sendReports(pending.toBytes());
      pending.clear();
    }
  }

  void countBytes(Command command, int byteCount) {
    if (command instanceof Command.ShardCommand shardCommand) {
      byteCounts.merge(shardCommand.shard(), (long) byteCount, Long::sum);
    }
  }

  long getByteCount(int shard) {
    return byteCounts.getOrDefault(shard, 0L);
  }
}
