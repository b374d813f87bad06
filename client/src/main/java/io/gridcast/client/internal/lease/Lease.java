package io.gridcast.client.internal.lease;

import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.client.BranchPosition;
import io.gridcast.client.internal.link.ShardRoute;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.NonceTree;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.Verifier;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.ViewCertificate;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The newest verified view of the group's shard, and how long it may be trusted. Its fields have
 * the shard's indexes and view numbers, and its callers the group's, unless a method says
 * otherwise.
 */
public final class Lease {
  private static final int MAX_OUTSTANDING_NONCES = 16;

  /** {@code view} and {@code committedIndex} are what the client held at {@code createdAtNanos}. */
  private record Nonce(Digest value, long createdAtNanos, View view, long committedIndex) {}

  private final GroupDescriptor descriptor;
  private final Verifier verifier;
  private final RandomGenerator random;

  /**
   * A pinned client also sees its shard's rows of the group being deleted or replaced by a move.
   */
  private final boolean isPinned;

  private final CellClock clock = new CellClock();
  private final ArrayDeque<Nonce> nonces = new ArrayDeque<>();
  private GroupLog groupLog = new GroupLog();
  private List<VerificationKey> signerKeys;

  /** By slot. A correct wormhole signs with such a key until its host has the new one. */
  private final Map<Integer, VerificationKey> replacedKeys = new HashMap<>();

  /** Whether 3 members of the shard's present branch have sent the origin of {@code groupLog}. */
  private boolean hasOrigin;

  private View groupView = View.INITIAL;
  private int shardId = ShardRoute.NO_SHARD;
  private @Nullable HistoryId historyId;
  private int historyCount;
  private View view = View.INITIAL;
  private long expiryNanos = Long.MIN_VALUE;
  private long committedIndex;

  /** The agreed time at which {@code committedIndex} was seen. */
  private long committedMicros;

  private long certifiedMicros;
  private List<Fork> forks = List.of();

  /** When a restore was detected, or 0. Earlier certificates may be of the views that it undid. */
  private long restoredMicros;

  public Lease(
      GroupDescriptor descriptor, Verifier verifier, RandomGenerator random, boolean isPinned) {
    this.isPinned = isPinned;
    this.descriptor = descriptor;
    this.verifier = verifier;
    this.random = random;
    signerKeys = descriptor.getCurrentWormholeKeys();
  }

  /** Accepts only the certificates of {@code keys}, which are in slot order. */
  public void setSignerKeys(List<VerificationKey> keys) {
    for (int slot = 0; slot < keys.size(); slot++) {
      if (!keys.get(slot).equals(signerKeys.get(slot))) {
        replacedKeys.put(slot, signerKeys.get(slot));
      }
    }
    signerKeys = keys;
  }

  /** Returns the history of the view, or null before the first grant. */
  public @Nullable HistoryId findHistoryId() {
    return historyId;
  }

  public HistoryId getHistoryId() {
    return Objects.requireNonNull(historyId, "no lease was granted yet");
  }

  /** Returns how many histories were adopted, counting each restore as one. */
  public int getHistoryCount() {
    return historyCount;
  }

  /** Returns whether the current history has the id of the one that it replaced. */
  public boolean isRestored() {
    return restoredMicros != 0;
  }

  /** Returns the group's branch table. */
  public BranchTable getBranches() {
    return groupLog.getBranches();
  }

  /** Returns the id of the shard's branch, which a member must name for its frames to count. */
  public long getShardBranchId() {
    return Fork.getBranchId(forks);
  }

  public GroupLog getGroupLog() {
    return groupLog;
  }

  /** Returns the group's origin, or null until 3 members of the present branch have sent it. */
  public @Nullable GroupOrigin findOrigin() {
    return hasOrigin ? groupLog.getOrigin() : null;
  }

  public List<VerificationKey> getHostKeys() {
    return descriptor.wormholeKeys();
  }

  /** Returns the view with the shard's number. */
  public View getView() {
    return view;
  }

  /** Returns the view with the group's number, which is certain once there is an origin. */
  public View getGroupView() {
    return groupView;
  }

  public CellClock getClock() {
    return clock;
  }

  public boolean isValid(long nowNanos) {
    return nowNanos < expiryNanos;
  }

  public long getExpiryNanos() {
    return expiryNanos;
  }

  /** Returns a log position that is known to be committed. */
  public long getCommittedIndex() {
    GroupOrigin origin = groupLog.getOrigin();
    long groupIndex =
        Math.max(origin.getArrival().lastIndex(), committedIndex + origin.indexOffset());
    return Math.max(groupLog.getLastIndex(), groupLog.isInShard(shardId) ? groupIndex : 0);
  }

  /** Returns the latest log entry that this client has seen in the current history. */
  public BranchPosition getCommittedEntry() {
    BranchPosition last = groupLog.getLastEntry();
    long groupIndex = getCommittedIndex();
    return groupIndex > last.logIndex()
        ? getBranches().locateEntry(groupIndex, committedMicros)
        : last;
  }

  /** Returns the latest time that a wormhole has signed. */
  public long getCertifiedMicros() {
    return certifiedMicros;
  }

  /** Accepts only the certificates of {@code newShardId}. Returns whether it has left another. */
  public boolean enterShard(int newShardId) {
    boolean hasMoved = shardId != ShardRoute.NO_SHARD && shardId != newShardId;
    shardId = newShardId;
    if (hasMoved) {
      clock.leaveShard();
      discardShardLog();
      forks = List.of();
      expiryNanos = Long.MIN_VALUE;
    }
    return hasMoved;
  }

  /**
   * Takes an origin on which 3 members of the leased view agree. Within a branch, one correct
   * member that lags can confirm a replaced origin, so only a later one counts.
   */
  public void acceptOrigin(GroupOrigin origin) {
    boolean isReplaced =
        isPinned && groupLog.isInShard(shardId) && !origin.equals(groupLog.getOrigin());
    if (isReplaced) {
      groupLog = new GroupLog();
    } else if (hasOrigin && !origin.isLaterThan(groupLog.getOrigin())) {
      return;
    }
    hasOrigin = true;
    if (!groupLog.adoptOrigin(shardId, origin, forks) || isReplaced) {
      historyCount++;
      restoredMicros = certifiedMicros;
    }
    clock.setOrigin(origin);
    updateGroupView();
  }

  Digest createNonce(long nowNanos) {
    if (nonces.size() == MAX_OUTSTANDING_NONCES) {
      nonces.removeFirst();
    }
    Digest value =
        new Digest(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
    nonces.addLast(new Nonce(value, nowNanos, view, committedIndex));
    return value;
  }

  /**
   * Returns the newest unanswered nonce if it is younger than {@code maxAgeNanos}, or a new one.
   */
  Digest getRecentNonce(long maxAgeNanos, long nowNanos) {
    Nonce newest = nonces.peekLast();
    return newest != null && nowNanos - newest.createdAtNanos < maxAgeNanos
        ? newest.value
        : createNonce(nowNanos);
  }

  /**
   * Extends the lease if {@code grant} answers an outstanding nonce.
   *
   * @throws MalformedDataException if it is forged
   */
  public void acceptGrant(ReplicaFrame.LeaseGrant grant, long nowNanos) {
    ViewCertificate certificate = grant.certificate();
    Nonce nonce = findNonce(grant.nonce());
    if (nonce == null || isObsolete(certificate, nonce, nowNanos)) {
      acceptView(certificate);
      return;
    }
    if (!NonceTree.computeRoot(nonce.value, grant.proof()).equals(certificate.nonceRoot())) {
      throw new MalformedDataException(
          "the certificate's root does not cover nonce=" + nonce.value);
    }
    if (!verifyCertificate(certificate)) {
      return;
    }
    if (!continuesHistory(certificate, nonce)) {
      beginHistory(certificate);
    } else if (!certificate.forks().equals(forks)) {
      nonces.clear(); // A branch that was discarded since may have certified any of them.
      hasOrigin = false;
    }
    forks = certificate.forks();
    adoptCertificate(certificate);
    if (detectPause(certificate.timestampMicros(), nowNanos)) {
      return;
    }
    nonces.removeIf(other -> other.createdAtNanos <= nonce.createdAtNanos);
    expiryNanos = nonce.createdAtNanos + Budgets.LEASE_NANOS;
    clock.addSample(certificate.timestampMicros(), nonce.createdAtNanos, nowNanos);
  }

  /**
   * Adopts the view of {@code certificate} if it is a newer one of the current branch. Any other
   * costs no signature check. Only a fresh nonce shows that another branch is the later one.
   *
   * @throws MalformedDataException if it is forged
   */
  public void acceptView(ViewCertificate certificate) {
    if (certificate.historyId().equals(historyId)
        && certificate.forks().equals(forks)
        && certificate.timestampMicros() >= restoredMicros
        && certificate.view().number() > view.number()
        && verifyCertificate(certificate)) {
      adoptCertificate(certificate);
    }
  }

  /**
   * Learns the log position and time of an accepted reply to a request first sent at {@code
   * sentAtNanos}.
   */
  public void observeReply(ReplicaFrame.Reply reply, long sentAtNanos, long nowNanos) {
    observeEntry(reply.logIndex(), reply.timestampMicros());
    if (!detectPause(reply.timestampMicros(), nowNanos)) {
      clock.addSample(reply.timestampMicros(), sentAtNanos, nowNanos);
    }
  }

  /** Ends the lease if {@link CellClock#detectPause} does, since it too was timed by that clock. */
  public boolean detectPause(long timestampMicros, long nowNanos) {
    boolean wasPaused = clock.detectPause(timestampMicros, nowNanos);
    if (wasPaused) {
      nonces.clear(); // Their grants may have waited through the pause.
      expiryNanos = Math.min(expiryNanos, nowNanos);
    }
    return wasPaused;
  }

  /** Learns that the entry at {@code groupIndex} was committed by {@code timestampMicros}. */
  public void observeEntry(long groupIndex, long timestampMicros) {
    groupLog.observeEntry(groupIndex, timestampMicros);
    GroupOrigin origin = groupLog.getOrigin();
    if (groupLog.isInShard(shardId) && groupIndex > origin.getArrival().lastIndex()) {
      observeShardEntry(groupIndex - origin.indexOffset(), timestampMicros);
    }
  }

  private void observeShardEntry(long logIndex, long timestampMicros) {
    if (logIndex > committedIndex) {
      committedIndex = logIndex;
      committedMicros = timestampMicros;
    }
  }

  private @Nullable Nonce findNonce(Digest value) {
    for (Nonce nonce : nonces) {
      if (nonce.value.equals(value)) {
        return nonce;
      }
    }
    return null;
  }

  /**
   * A restore and a replay keep the history id, and fork the log. A snapshot of running machines
   * resumes without a fork, but its certificate precedes or contradicts what the nonce followed.
   */
  private boolean continuesHistory(ViewCertificate certificate, Nonce nonce) {
    return certificate.historyId().equals(historyId)
        && !withdrawsEntries(certificate.forks())
        && certificate.logIndex() >= nonce.committedIndex
        && (certificate.view().number() > nonce.view.number()
            || certificate.view().equals(nonce.view));
  }

  private boolean withdrawsEntries(List<Fork> newForks) {
    return !new BranchTable(newForks, List.of()).containsEntry(getShardBranchId(), committedIndex);
  }

  private boolean isObsolete(ViewCertificate certificate, Nonce nonce, long nowNanos) {
    return continuesHistory(certificate, nonce)
        ? certificate.epochMicros() < clock.getShardEpochMicros()
        : nowNanos - nonce.createdAtNanos >= Budgets.LEASE_NANOS;
  }

  private void beginHistory(ViewCertificate certificate) {
    restoredMicros = certificate.historyId().equals(historyId) ? certificate.timestampMicros() : 0;
    historyId = certificate.historyId();
    historyCount++;
    discardShardLog();
    groupLog = new GroupLog();
    groupView = View.INITIAL;
    certifiedMicros = 0;
    clock.beginEpoch(certificate.epochMicros());
  }

  private void discardShardLog() {
    nonces.clear(); // The replaced log may have certified any of them.
    hasOrigin = false;
    view = View.INITIAL;
    committedIndex = 0;
  }

  private void updateGroupView() {
    long number = view.number() + groupLog.getOrigin().viewOffset();
    groupView = new View(number, view.slots(), view.successors());
  }

  /** Returns false for a certificate of a replaced key, and throws for a forged one. */
  private boolean verifyCertificate(ViewCertificate certificate) {
    if (certificate.shard() == shardId) {
      byte[] signedBytes = certificate.getSignedBytes();
      if (verifier.verify(
          signerKeys.get(certificate.signerHost()), signedBytes, certificate.signature())) {
        return true;
      }
      VerificationKey replacedKey = replacedKeys.get(certificate.signerHost());
      if (replacedKey != null
          && verifier.verify(replacedKey, signedBytes, certificate.signature())) {
        return false;
      }
    }
    throw new MalformedDataException("invalid certificate for view=" + certificate.view().number());
  }

  private void adoptCertificate(ViewCertificate certificate) {
    if (certificate.epochMicros() > clock.getShardEpochMicros()) {
      clock.beginEpoch(certificate.epochMicros());
      expiryNanos = Long.MIN_VALUE;
    }
    observeShardEntry(certificate.logIndex(), certificate.timestampMicros());

    certifiedMicros = Math.max(certifiedMicros, certificate.timestampMicros());
    if (certificate.view().number() > view.number()) {
      view = certificate.view();
      updateGroupView();
    }
  }
}
