package io.gridcast.hostile;

import io.gridcast.base.Digest;
import io.gridcast.base.TokenBucket;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Floods each correct replica, and the wormhole, with a multiple of the shard's message rate.
 *
 * <p>Most frames fetch committed batches, which costs a read. It proposes every request ahead of
 * its rank, replays, and all that hostile clients give it, free of their limits. At full speed it
 * also opens links, each of which costs a handshake.
 */
final class Flood implements Behaviour {
  /** The attacker shares its host's processors, so it sends a few frames for each wake-up. */
  private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private static final long FULL_SPEED_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int MAX_FRAMES_PER_ROUND = 256;
  private static final int MAX_QUEUED_BYTES = 64 * 1024;
  private static final int FULL_SPEED_PADDING_BYTES = 16 * 1024;
  private static final int DIGEST_COUNT = 256;

  private final Attacker attacker;
  private final boolean isFullSpeed;
  private final TokenBucket budget;
  private final byte[] padding;
  private final List<Digest> committedDigests = new ArrayList<>();
  private LogEntry.@Nullable BatchCommitted lastCommit;
  private long nextRoundNanos = Long.MIN_VALUE;

  Flood(Attacker attacker, double framesPerSecond, boolean isFullSpeed) {
    this.attacker = attacker;
    this.isFullSpeed = isFullSpeed;
    this.budget = new TokenBucket(framesPerSecond, MAX_FRAMES_PER_ROUND, attacker.getNowNanos());
    this.padding = new byte[isFullSpeed ? FULL_SPEED_PADDING_BYTES : Request.OVERHEAD_BYTES];
  }

  @Override
  public boolean allowPeerInput(Connection peer, PeerFrame frame) {
    // The product would throttle a peer for the answers to the flood.
    return !(frame instanceof PeerFrame.Fetched fetched
        && attacker.ports.batchLog().contains(fetched.digest()));
  }

  @Override
  public boolean allowPeerOutput(Connection peer, PeerFrame frame) {
    if (frame
        instanceof PeerFrame.Fetch) { // Part of the flood, so that a silent flooder stays current.
      attacker.injectFrame(AttackKind.FLOOD, peer, frame.encode());
    }
    return !(frame instanceof PeerFrame.Fetch);
  }

  @Override
  public void onEntry(LogEntry entry) {
    if (entry instanceof LogEntry.BatchCommitted commit) {
      lastCommit = commit;
      if (committedDigests.size() < DIGEST_COUNT) {
        committedDigests.add(commit.digest());
      } else {
        committedDigests.set(attacker.random.nextInt(DIGEST_COUNT), commit.digest());
      }
    }
  }

  @Override
  public long poll(long nowNanos) {
    attacker.proposer.proposePending(AttackKind.FLOOD);
    if (nowNanos >= nextRoundNanos) {
      nextRoundNanos = nowNanos + (isFullSpeed ? FULL_SPEED_ROUND_NANOS : ROUND_NANOS);
      runRound(nowNanos);
    }
    return nextRoundNanos;
  }

  private void runRound(long nowNanos) {
    List<Connection> peers = attacker.listPeers(~attacker.coalition.slotMask());
    int frameCount = 0;
    for (;
        frameCount < MAX_FRAMES_PER_ROUND && (isFullSpeed || budget.tryTake(1, nowNanos));
        frameCount++) {
      byte[] frame = createFrame().encode();
      for (Connection peer : peers) {
        if (peer.getQueuedBytes() < MAX_QUEUED_BYTES) {
          attacker.injectFrame(AttackKind.FLOOD, peer, frame);
        }
      }
      attacker.injectCall(AttackKind.FLOOD, createCall());
    }
    if (frameCount > 0 && attacker.proposer.hasWindow(Attacker.ALL_SLOTS)) {
      List<SignedRequest> replays = attacker.proposer.selectReplays();
      if (!replays.isEmpty()) {
        budget.take(1, nowNanos);
        attacker.proposer.proposeBatch(
            AttackKind.FLOOD,
            replays.subList(0, isFullSpeed ? replays.size() : 1),
            Attacker.ALL_SLOTS);
      }
    }
    int slot = attacker.random.nextInt(Thresholds.SLOT_COUNT);
    if (isFullSpeed && attacker.isCorrectMember(slot)) {
      attacker.sendProbe(AttackKind.FLOOD, slot, List.of(new byte[1]));
    }
  }

  private PeerFrame createFrame() {
    return switch (attacker.random.nextInt(10)) {
      case 0 -> new PeerFrame.Ping(attacker.random.nextLong());
      case 1 -> new PeerFrame.Fetched(attacker.createRandomDigest(), padding);
      case 2 ->
          Objects.requireNonNullElse(
              attacker.proposer.createVoidedProposal(padding), new PeerFrame.Pong(0));
      default ->
          new PeerFrame.Fetch(
              committedDigests.isEmpty()
                  ? Digest.ZERO
                  : committedDigests.get(attacker.random.nextInt(committedDigests.size())));
    };
  }

  private WormholeCall createCall() {
    long index = lastCommit == null ? 0 : lastCommit.index();

    int choice = attacker.random.nextInt(8);
    if (choice < 5) {
      return attacker.createVote(attacker.createRandomDigest());
    }
    return switch (choice % 3) {
      case 0 -> new WormholeCall.CertificateRequest(attacker.createRandomDigest());
      case 1 ->
          new WormholeCall.CheckpointVote(new Checkpoint(index, attacker.createRandomDigest()));
      default ->
          attacker.view.isMember(attacker.getSlot())
              ? new WormholeCall.Synced(index)
              : new WormholeCall.CertificateRequest(Digest.ZERO);
    };
  }
}
