package io.gridcast.simulator.cluster;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.replica.batchlog.BatchLog;
import io.gridcast.replica.batchlog.SegmentedBatchLog;
import io.gridcast.simulator.check.Invariant;
import io.gridcast.simulator.check.LogChecker;
import io.gridcast.simulator.runtime.DiskDevice;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.storage.Disk;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.transfer.LsmService;
import io.gridcast.storage.transfer.StatePorts;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Checks a replica's claim that something is synced: it reads a copy of the directory as a power
 * failure would leave it, with the production code and without any peer.
 */
final class DiskAuditor {
  private static final int MAX_RESTORE_POLLS = 1000;

  private final SimulatedReplica replica;
  private final Disk disk;

  DiskAuditor(SimulatedReplica replica) {
    this.replica = replica;
    disk = replica.getDirectory().getFiles().copySyncedContent(DiskDevice.createFaultless());
  }

  /** Returns whether {@code call} claims that something is synced. */
  static boolean isClaim(WormholeCall call) {
    return call instanceof WormholeCall.Vote
        || call instanceof WormholeCall.CheckpointVote
        || call instanceof WormholeCall.Synced;
  }

  void checkClaim(WormholeCall call, LogChecker log) {
    if (call instanceof WormholeCall.Vote vote) {
      checkBatches(call, List.of(vote.digest()));
    } else if (call instanceof WormholeCall.CheckpointVote vote) {
      checkCheckpoint(call, vote.checkpoint());
    } else if (call instanceof WormholeCall.Synced synced
        && synced.index() >= log.getCheckpointCommitIndex()) {
      checkCheckpoint(call, log.getCheckpoint());
      List<Digest> digests = new ArrayList<>();
      for (LogEntry entry :
          log.getEntries().subList((int) log.getCheckpoint().index(), (int) synced.index())) {
        if (entry instanceof LogEntry.BatchCommitted batch) {
          digests.add(batch.digest());
        }
      }
      checkBatches(call, digests);
    }
  }

  private void checkBatches(WormholeCall call, List<Digest> digests) {
    BatchLog batchLog = new SegmentedBatchLog(disk, null, SimulatedReplica.SEGMENT_BYTES);
    Deque<Digest> remaining = new ArrayDeque<>(digests);
    for (Digest digest; (digest = remaining.poll()) != null; ) {
      byte[] batch = batchLog.read(digest);
      if (batch != null
          && call instanceof WormholeCall.Vote vote
          && vote.digest().equals(digest)
          && RecordHeader.isRecord(batch)) {
        remaining.addAll(Decoder.decode(batch, RecordHeader::readFrom).chunkDigests());
      } else if (batch == null) {
        throw Invariant.DURABILITY.createViolation(
            "%s sent %s, but a power failure would lose batch=%s", replica, call, digest);
      }
    }
  }

  private void checkCheckpoint(WormholeCall call, Checkpoint checkpoint) {
    Deque<Runnable> tasks = new ArrayDeque<>();
    LsmService service =
        LsmService.createService(
            replica.getSlot(),
            replica.listGroups(),
            StoreOptions.TINY,
            replica.getLsmOptions(),
            new StatePorts(disk, null, new NoNetwork(), tasks::add, () -> {}, () -> {}, 0));
    service.getStore().startRestore(checkpoint);
    for (int pollCount = 0; !service.getStore().isRestored(); pollCount++) {
      if (pollCount == MAX_RESTORE_POLLS) {
        throw Invariant.DURABILITY.createViolation(
            "%s sent %s, but a power failure would lose %s", replica, call, checkpoint);
      }
      service.poll(pollCount * Nanos.MILLISECOND);
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }
  }

  private static final class NoNetwork implements Network {
    @Override
    public Link connect(int slot, LinkListener listener) {
      throw new IllegalStateException("a restore without a view dialed slot=" + slot);
    }

    @Override
    public void flush() {}
  }
}
