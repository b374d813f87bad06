package io.gridcast.hostile;

import io.gridcast.base.Digest;
import io.gridcast.protocol.Batch;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.ordering.EncodedBatch;
import io.gridcast.replica.ordering.OrderingLimits;
import io.gridcast.replica.ordering.RequestCosts;
import io.gridcast.wormhole.api.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Proposes for the attacks. While it is active, the product's proposals are suppressed, and the
 * clients' requests queue here.
 */
final class HostileProposer {
  private static final int MAX_PENDING_BYTES = 4 * Limits.MAX_BATCH_BYTES;
  private static final int MAX_REPLAYS = 64;

  /** After this long, the voters have probably closed a batch as obsolete. */
  private static final long OPEN_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Attacker attacker;
  private final ArrayDeque<SignedRequest> pendingRequests = new ArrayDeque<>();
  private final ArrayDeque<SignedRequest> pastRequests = new ArrayDeque<>();
  private int pendingBytes;
  private boolean isActive;
  private long lastIndex;

  private record OpenBatch(int recipientMask, List<SignedRequest> requests, long sentNanos) {}

  private final Map<Digest, OpenBatch> openBatches = new HashMap<>();

  HostileProposer(Attacker attacker) {
    this.attacker = attacker;
  }

  boolean isActive() {
    return isActive;
  }

  void setActive(boolean active) {
    isActive = active;
  }

  void onEntry(LogEntry entry) {
    lastIndex = entry.index();
    if (openBatches.isEmpty()) {
      return;
    }
    if (entry instanceof LogEntry.BatchCommitted commit) {
      openBatches.remove(commit.digest());
      openBatches
          .values()
          .removeIf(
              batch ->
                  batch.requests.get(batch.requests.size() - 1).digest().equals(commit.digest()));
    } else if (entry instanceof LogEntry.ViewCommitted
        || entry instanceof LogEntry.CheckpointCommitted) {
      openBatches.clear();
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

  /** Returns whether the members in {@code recipientMask} would vote for another batch. */
  boolean hasWindow(int recipientMask) {
    openBatches.values().removeIf(batch -> attacker.getNowNanos() - batch.sentNanos > OPEN_NANOS);
    int correctMask = recipientMask & ~attacker.coalition.slotMask();
    return attacker.view.isMember(attacker.getSlot())
        && openBatches.values().stream()
                .filter(batch -> (batch.recipientMask & correctMask) != 0)
                .count()
            < OrderingLimits.MAX_OPEN_BATCHES;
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

  /** Sends a batch of {@code requests} to {@code recipientMask}, and returns its digest. */
  Digest sendBatch(AttackKind kind, List<SignedRequest> requests, int recipientMask) {
    // Nobody can check the index, and a higher one makes a batch of the same requests differ.
    EncodedBatch batch =
        EncodedBatch.createProposal(attacker.getSlot(), lastIndex + openBatches.size(), requests);
    byte[] frame = new PeerFrame.Proposal(batch.bytes()).encode();
    attacker.listPeers(recipientMask).forEach(peer -> attacker.injectFrame(kind, peer, frame));
    attacker
        .ports
        .batchLog()
        .append(batch.digest(), batch.bytes()); // The product applies it from there.
    openBatches.put(batch.digest(), new OpenBatch(recipientMask, requests, attacker.getNowNanos()));
    return batch.digest();
  }

  /** Sends a batch of {@code requests} to {@code recipientMask}, and votes for it. */
  void proposeBatch(AttackKind kind, List<SignedRequest> requests, int recipientMask) {
    attacker.injectCall(kind, attacker.createVote(sendBatch(kind, requests, recipientMask)));
  }

  /** Proposes the pending requests to all, ahead of this replica's rank. */
  void proposePending(AttackKind kind) {
    while (hasWindow(Attacker.ALL_SLOTS) && !pendingRequests.isEmpty()) {
      proposeBatch(kind, takeRequests(), Attacker.ALL_SLOTS);
    }
  }

  /**
   * Returns a proposal of {@code padding} whose index precedes every void, so that nobody checks
   * its signature. Returns null before the first request.
   */
  PeerFrame.@Nullable Proposal createVoidedProposal(byte[] padding) {
    if (pastRequests.isEmpty()) {
      return null;
    }
    SignedRequest last = pastRequests.getLast();
    List<Operation> operations = List.of(new Operation(Operation.Kind.UPDATE, padding));
    Request request = new Request(last.request().credential(), 1, 1, 0, 0, false, operations);
    SignedRequest padded =
        new SignedRequest(request, request.encode(), Digest.ZERO, last.signature());
    return new PeerFrame.Proposal(new Batch(attacker.getSlot(), 0, List.of(padded)).encode());
  }
}
