package io.gridcast.hostile;

import io.gridcast.protocol.Batch;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.ordering.RequestCosts;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The replica's own lane, run by attacks instead of the product's proposer. The product's proposals
 * and its votes for them are then suppressed, and its clients' requests queue here.
 */
final class CapturedLane {
  private static final int MAX_PENDING_BYTES = 4 * Limits.MAX_BATCH_BYTES;
  private static final int MAX_REPLAYS = 64;

  private final Attacker attacker;
  private final ArrayDeque<SignedRequest> pendingRequests = new ArrayDeque<>();
  private final ArrayDeque<SignedRequest> pastRequests = new ArrayDeque<>();
  private int pendingBytes;
  private boolean isCaptured;
  private long nextCommitNumber;
  private long nextNumber;

  CapturedLane(Attacker attacker) {
    this.attacker = attacker;
  }

  boolean isCaptured() {
    return isCaptured;
  }

  void setCaptured(boolean captured) {
    isCaptured = captured;
  }

  /** Notes a number that the product has used, so that a capture continues after it. */
  void recordOwnVote(WormholeCall.Vote vote) {
    nextNumber = Math.max(nextNumber, vote.number() + 1);
  }

  void onEntry(LogEntry entry) {
    if (entry instanceof LogEntry.ViewCommitted) {
      nextCommitNumber = 0;
      nextNumber = 0;
    } else if (entry instanceof LogEntry.BatchCommitted commit
        && commit.lane() == attacker.getSlot()) {
      nextCommitNumber = commit.number() + 1;
      nextNumber = Math.max(nextNumber, nextCommitNumber);
    }
  }

  void addRequest(SignedRequest request) {
    if (pendingBytes < MAX_PENDING_BYTES) {
      pendingRequests.add(request);
      pendingBytes += request.getEncodedSize();
    }
  }

  boolean hasRoom() {
    return pendingBytes < MAX_PENDING_BYTES / 2;
  }

  boolean hasWindow() {
    return attacker.view.isMember(attacker.getSlot())
        && nextNumber < nextCommitNumber + Budgets.LANE_WINDOW;
  }

  /** Removes and returns as many pending requests as a valid batch holds. */
  List<SignedRequest> takeRequests() {
    List<SignedRequest> requests = selectValidBatch(pendingRequests, () -> true);
    for (SignedRequest request : requests) {
      pendingRequests.remove(request);
      pendingBytes -= request.getEncodedSize();
      pastRequests.add(request);
      if (pastRequests.size() > MAX_REPLAYS) {
        pastRequests.remove();
      }
    }
    return requests;
  }

  /** Returns a random valid batch of requests that were taken before, or none. */
  List<SignedRequest> selectReplays() {
    return selectValidBatch(pastRequests, attacker.random::nextBoolean);
  }

  /**
   * Returns the first candidate, and those of the others that are chosen and keep the batch valid.
   */
  private static List<SignedRequest> selectValidBatch(
      Collection<SignedRequest> candidates, BooleanSupplier isChosen) {
    List<SignedRequest> requests = new ArrayList<>();
    RequestCosts costs = new RequestCosts();
    int freeBytes = Limits.MAX_BATCH_BYTES - Batch.HEADER_BYTES;
    for (SignedRequest request : candidates) {
      if ((requests.isEmpty() || isChosen.getAsBoolean())
          && requests.size() < Limits.MAX_REQUESTS_PER_BATCH
          && request.getEncodedSize() <= freeBytes
          && costs.tryAddRequest(request)) {
        freeBytes -= request.getEncodedSize();
        requests.add(request);
      }
    }
    return requests;
  }

  /** Sends {@code requests} to {@code recipientMask} under the next number, which stays unused. */
  void sendVariant(AttackKind kind, List<SignedRequest> requests, int recipientMask) {
    byte[] frame =
        new PeerFrame.Proposal(attacker.view.number(), nextNumber, new Batch(requests).encode())
            .encode();
    attacker.listPeers(recipientMask).forEach(peer -> attacker.injectFrame(kind, peer, frame));
  }

  /** Sends {@code requests} to {@code recipientMask} under the next number, and votes for them. */
  void proposeBatch(AttackKind kind, List<SignedRequest> requests, int recipientMask) {
    sendVariant(kind, requests, recipientMask);
    byte[] batch = new Batch(requests).encode();
    Digest digest = Digest.compute(batch);
    attacker.ports.batchLog().append(digest, batch); // The product applies it from there.
    attacker.injectCall(
        kind,
        new WormholeCall.Vote(attacker.view.number(), attacker.getSlot(), nextNumber++, digest));
  }

  /** Proposes the pending requests to all, ahead of this replica's rank. */
  void proposePending(AttackKind kind) {
    while (hasWindow() && !pendingRequests.isEmpty()) {
      proposeBatch(kind, takeRequests(), Attacker.ALL_SLOTS);
    }
  }

  /** Returns a proposal under a number that has committed, or is far beyond the window. */
  PeerFrame.Proposal createUselessProposal(byte[] batch) {
    long number =
        nextCommitNumber > 0 && attacker.random.nextBoolean()
            ? nextCommitNumber - 1
            : nextNumber + 1000;
    return new PeerFrame.Proposal(attacker.view.number(), number, batch);
  }
}
