package io.gridcast.client;

import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.NonceTree;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.MalformedDataException;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.Verifier;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.ViewCertificate;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The newest verified view, and how long it may be trusted. */
final class Lease {
  private static final int MAX_OUTSTANDING_NONCES = 16;

  /** {@code view} is the one that the client held at {@code createdAtNanos}. */
  private record Nonce(Digest value, long createdAtNanos, View view) {}

  private final GroupDescriptor descriptor;
  private final Verifier verifier;
  private final RandomGenerator random;
  private final CellClock clock = new CellClock();
  private final ArrayDeque<Nonce> nonces = new ArrayDeque<>();
  private @Nullable HistoryId historyId;
  private int historyCount;
  private View view = View.INITIAL;
  private long expiryNanos = Long.MIN_VALUE;
  private long committedIndex;
  private long certifiedMicros;

  /** When a restore was detected, or 0. Earlier certificates may be of the views that it undid. */
  private long restoredMicros;

  Lease(GroupDescriptor descriptor, Verifier verifier, RandomGenerator random) {
    this.descriptor = descriptor;
    this.verifier = verifier;
    this.random = random;
  }

  /** Returns the history of the view, or null before the first grant. */
  @Nullable HistoryId findHistoryId() {
    return historyId;
  }

  HistoryId getHistoryId() {
    return Objects.requireNonNull(historyId, "no lease was granted yet");
  }

  /** Returns how many histories were adopted, counting each restore as one. */
  int getHistoryCount() {
    return historyCount;
  }

  /** Returns whether the current history has the id of the one that it replaced. */
  boolean isRestored() {
    return restoredMicros != 0;
  }

  View getView() {
    return view;
  }

  CellClock getClock() {
    return clock;
  }

  boolean isValid(long nowNanos) {
    return nowNanos < expiryNanos;
  }

  long getExpiryNanos() {
    return expiryNanos;
  }

  /** Returns a log position that is known to be committed. */
  long getCommittedIndex() {
    return committedIndex;
  }

  /** Returns the latest time that a wormhole has signed. */
  long getCertifiedMicros() {
    return certifiedMicros;
  }

  Digest createNonce(long nowNanos) {
    if (nonces.size() == MAX_OUTSTANDING_NONCES) {
      nonces.removeFirst();
    }
    Digest value =
        new Digest(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
    nonces.addLast(new Nonce(value, nowNanos, view));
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
  void acceptGrant(ReplicaFrame.LeaseGrant grant, long nowNanos) {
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
    verifyCertificate(certificate);
    if (!continuesHistory(certificate, nonce)) {
      beginHistory(certificate);
    }
    adoptCertificate(certificate);
    nonces.removeIf(other -> other.createdAtNanos <= nonce.createdAtNanos);
    expiryNanos = nonce.createdAtNanos + Budgets.LEASE_NANOS;
    clock.addSample(certificate.timestampMicros(), nonce.createdAtNanos, nowNanos);
  }

  /**
   * Adopts the view of {@code certificate} if it is a newer one of the current history. Any other
   * costs no signature check. Only a fresh nonce shows that another history is the later one.
   *
   * @throws MalformedDataException if it is forged
   */
  void acceptView(ViewCertificate certificate) {
    if (certificate.historyId().equals(historyId)
        && certificate.timestampMicros() >= restoredMicros
        && certificate.view().number() > view.number()) {
      verifyCertificate(certificate);
      adoptCertificate(certificate);
    }
  }

  /**
   * Learns the log position and time of an accepted reply to a request first sent at {@code
   * sentAtNanos}.
   */
  void observeReply(ReplicaFrame.Reply reply, long sentAtNanos, long nowNanos) {
    committedIndex = Math.max(committedIndex, reply.logIndex());
    clock.addSample(reply.timestampMicros(), sentAtNanos, nowNanos);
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
   * A certificate follows a quorum round after its nonce. If its view precedes or contradicts the
   * nonce's, the cell was restored from backups, which keeps the history id.
   */
  private boolean continuesHistory(ViewCertificate certificate, Nonce nonce) {
    return certificate.historyId().equals(historyId)
        && (certificate.view().number() > nonce.view.number()
            || certificate.view().equals(nonce.view));
  }

  private boolean isObsolete(ViewCertificate certificate, Nonce nonce, long nowNanos) {
    return continuesHistory(certificate, nonce)
        ? certificate.epochMicros() < clock.getEpochMicros()
        : nowNanos - nonce.createdAtNanos >= Budgets.LEASE_NANOS;
  }

  private void beginHistory(ViewCertificate certificate) {
    restoredMicros = certificate.historyId().equals(historyId) ? certificate.timestampMicros() : 0;
    historyId = certificate.historyId();
    historyCount++;
    nonces.clear(); // The replaced history may have certified any of them.
    view = View.INITIAL;
    committedIndex = 0;
    certifiedMicros = 0;
    clock.beginEpoch(certificate.epochMicros());
  }

  private void verifyCertificate(ViewCertificate certificate) {
    VerificationKey signerKey = descriptor.wormholeKeys().get(certificate.signerHost());
    if (certificate.group() != descriptor.group()
        || !verifier.verify(signerKey, certificate.getSignedBytes(), certificate.signature())) {
      throw new MalformedDataException(
          "invalid certificate for view=" + certificate.view().number());
    }
  }

  private void adoptCertificate(ViewCertificate certificate) {
    if (certificate.epochMicros() > clock.getEpochMicros()) {
      clock.beginEpoch(certificate.epochMicros());
      expiryNanos = Long.MIN_VALUE;
    }
    committedIndex = Math.max(committedIndex, certificate.logIndex());
    certifiedMicros = Math.max(certifiedMicros, certificate.timestampMicros());
    if (certificate.view().number() > view.number()) {
      view = certificate.view();
    }
  }
}
