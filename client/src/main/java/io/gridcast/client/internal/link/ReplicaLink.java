package io.gridcast.client.internal.link;

import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.ViewCertificate;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The connection to one slot: dials it, redials it, and drops it when it makes no progress. */
public final class ReplicaLink {
  private static final int MAX_PLACEMENT_COUNT = 16;

  /** Two full windows of the largest requests. */
  public static final int MAX_QUEUED_BYTES =
      2 * Limits.LARGE_REQUEST_WINDOW * Limits.MAX_REQUEST_BYTES;

  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MAX_PENALTY_DOUBLINGS = 3;
  private static final long PACED_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A link that lasted this long resets the backoff. */
  private static final long STABLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long MIN_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(20);

  final int endpoint;
  boolean owesGrant;
  long frameAtNanos = Long.MIN_VALUE;

  /** The protocol version that the last answer to a hello suggests. */
  int refusingVersion = HelloRefusals.NOT_REFUSED;

  private boolean hasReceivedFrame;

  private final VerificationKey hostKey;
  private final RandomGenerator random;
  private final RedialLimiter limiter;
  private @Nullable Link link;
  private @Nullable VerificationKey remoteKey;
  private long openedAtNanos;
  private long dialedAtNanos;

  /** Whether the previous dial failed slowly, so that the next needs the limiter's consent. */
  private boolean isPaced;

  private long dialAtNanos = Long.MIN_VALUE;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private long answerDueNanos = Long.MAX_VALUE;
  private long maxSilenceNanos = MIN_SILENCE_NANOS;
  private int penaltyCount;
  private int digestThreshold;
  private boolean isTimeoutExtended;

  /** What a member sent while the lease had lapsed. It counts once the lease is renewed. */
  private final ArrayDeque<byte[]> heldFrames = new ArrayDeque<>(0);

  private int heldBytes;

  /** That of the last lease on this link. Later frames omit what it has said. */
  private @Nullable ViewCertificate lastCertificate;

  private ReplicaFrame.@Nullable OriginNotice origin;
  private long placementVersion = -1;
  private int placementCount;

  ReplicaLink(
      int endpoint, VerificationKey hostKey, RandomGenerator random, RedialLimiter limiter) {
    this.hostKey = hostKey;
    this.limiter = limiter;
    this.endpoint = endpoint;
    this.random = random;
  }

  boolean isFor(Link other) {
    return other.equals(link);
  }

  /** Returns the key at the other end, or null unless the link is open. */
  @Nullable VerificationKey getRemoteKey() {
    return remoteKey;
  }

  /** Returns the origin that the member has sent, unless it has named another branch. */
  @Nullable GroupOrigin findOrigin(long branchId) {
    return origin != null && origin.branchId() == branchId ? origin.origin() : null;
  }

  /** A second origin is malformed, since the link's earlier frames count under the first. */
  void setOrigin(ReplicaFrame.OriginNotice value) {
    if (origin != null) {
      throw new MalformedDataException("the link has already carried an origin");
    }
    origin = value;
  }

  /** A link carries few placements, each newer than the last, which bounds their decoding. */
  void countPlacement(long version) {
    if (version <= placementVersion || ++placementCount > MAX_PLACEMENT_COUNT) {
      throw new MalformedDataException(
          "the link has already carried placementVersion=" + placementVersion);
    }
    placementVersion = version;
  }

  long getHandshakeNanos() {
    return openedAtNanos - dialedAtNanos;
  }

  long getOpenedAtNanos() {
    return openedAtNanos;
  }

  /** Returns when to dial, or {@code Long.MAX_VALUE} while there is a link. */
  long getDialAtNanos() {
    return dialAtNanos;
  }

  /** Returns when the link counts as half dead unless a frame arrives. */
  long getAnswerDueNanos() {
    return answerDueNanos;
  }

  boolean hasPartialFrame() {
    return link != null && link.hasPartialFrame();
  }

  long getReceivedBytes() {
    return link == null ? 0 : link.getReceivedBytes();
  }

  void setDigestThreshold(int minBytes) {
    if (link != null && remoteKey != null && digestThreshold != minBytes) {
      digestThreshold = minBytes;
      link.send(new ClientFrame.DigestThreshold(minBytes).encode());
    }
  }

  void setTailProbes(boolean isEnabled) {
    if (link != null) {
      link.setTailProbes(isEnabled);
    }
  }

  /** Returns {@code certificate} with the forks that the replica has omitted. */
  ViewCertificate restoreForks(ViewCertificate certificate) {
    return certificate.forks().isEmpty() && lastCertificate != null
        ? certificate.withForks(lastCertificate.forks())
        : certificate;
  }

  /** Like {@link #restoreForks(ViewCertificate)}, and keeps the forks for later certificates. */
  ReplicaFrame.LeaseGrant restoreForks(ReplicaFrame.LeaseGrant grant) {
    ViewCertificate certificate = restoreForks(grant.certificate());
    lastCertificate = certificate;
    owesGrant = false;
    return new ReplicaFrame.LeaseGrant(certificate, grant.nonce(), grant.proof());
  }

  ReplicaFrame.LeaseGrant expandGrant(ReplicaFrame.CompactGrant grant) {
    if (lastCertificate == null) {
      throw new MalformedDataException("the link's first grant is compact");
    }
    owesGrant = false;
    return grant.expand(lastCertificate);
  }

  /** Returns whether there is room to keep {@code frame}. Otherwise it is requested again. */
  boolean holdFrame(byte[] frame) {
    if (heldBytes + frame.length <= Limits.MAX_FRAME_BYTES
        && heldFrames.size() < Limits.SUBSCRIPTION_WINDOW) {
      heldBytes += frame.length;
      heldFrames.add(frame);
      return true;
    }
    return false;
  }

  byte @Nullable [] takeHeldFrame() {
    byte[] frame = heldFrames.poll();
    heldBytes -= frame == null ? 0 : frame.length;
    return frame;
  }

  /** Waits longer for the answer that is due, unless it already has. */
  void extendAnswerTimeout(long durationNanos) {
    answerDueNanos += isTimeoutExtended ? 0 : durationNanos;
    isTimeoutExtended = true;
  }

  void dialIfDue(int slot, Network network, LinkListener listener, long nowNanos) {
    if (nowNanos < dialAtNanos) {
      return;
    }
    if (isPaced && !limiter.tryStartDial(hostKey, nowNanos)) {
      dialAtNanos = nowNanos + PACED_RETRY_NANOS + random.nextLong(PACED_RETRY_NANOS);
      return;
    }
    link = network.connect(Member.getAddressIndex(slot, endpoint), listener);
    dialedAtNanos = nowNanos;
    dialAtNanos = Long.MAX_VALUE;
  }

  /** Call it before {@link #close} if the network has closed the link. */
  void onClose(long nowNanos) {
    if (remoteKey == null) {
      finishDial(false, nowNanos);
    } else if (!hasReceivedFrame) {
      refusingVersion = HelloRefusals.LAST_SILENT_VERSION;
    }
  }

  private void finishDial(boolean isOpen, long nowNanos) {
    if (isPaced) {
      limiter.recordDial(hostKey, isOpen, nowNanos - dialedAtNanos, nowNanos);
    }
    isPaced = !isOpen && nowNanos - dialedAtNanos >= RedialLimiter.QUICK_NANOS;
  }

  void onOpen(VerificationKey key, long nowNanos) {
    finishDial(true, nowNanos);
    remoteKey = key;
    hasReceivedFrame = false;
    openedAtNanos = nowNanos;
    digestThreshold = ClientFrame.DigestThreshold.NONE;
  }

  /** Records that the replica has answered the hello. */
  void onGreeting() {
    hasReceivedFrame = true;
    refusingVersion = HelloRefusals.NOT_REFUSED;
  }

  void onFrame(long nowNanos) {
    frameAtNanos = nowNanos;
    onGreeting();
    isTimeoutExtended = false;
    answerDueNanos = Long.MAX_VALUE;
    maxSilenceNanos = MIN_SILENCE_NANOS;
  }

  /** Returns false if the replica has stopped reading, so that the link must be closed. */
  boolean send(byte[] frame, boolean expectsAnswer, long deliveredAtNanos) {
    if (link == null || remoteKey == null) {
      return true;
    }
    if (link.getQueuedBytes() + frame.length > MAX_QUEUED_BYTES) {
      return false;
    }
    link.send(frame);
    if (expectsAnswer) {
      answerDueNanos = Math.min(answerDueNanos, deliveredAtNanos + maxSilenceNanos);
    }
    return true;
  }

  /**
   * Closes the link, and dials again after the backoff or {@code minDelayNanos}, if that is longer.
   * Each use of {@code minDelayNanos} doubles the next.
   */
  void close(long minDelayNanos, long nowNanos) {
    if (remoteKey != null && nowNanos - openedAtNanos >= STABLE_NANOS) {
      backoffNanos = MIN_BACKOFF_NANOS;
    }
    if (nowNanos >= answerDueNanos) {
      maxSilenceNanos = Math.min(2 * maxSilenceNanos, MAX_SILENCE_NANOS);
    }
    if (link != null) {
      link.close();
    }
    link = null;
    remoteKey = null;
    placementVersion = -1;
    placementCount = 0;
    owesGrant = false;
    origin = null;
    lastCertificate = null;
    heldFrames.clear();
    heldBytes = 0;
    isTimeoutExtended = false;
    answerDueNanos = Long.MAX_VALUE;
    dialAtNanos =
        nowNanos
            + Math.max(
                minDelayNanos << penaltyCount,
                backoffNanos / 2 + random.nextLong(backoffNanos / 2));
    backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
    penaltyCount = Math.min(penaltyCount + (minDelayNanos > 0 ? 1 : 0), MAX_PENALTY_DOUBLINGS);
  }

  /** Forgets the slot's failures and dials at once, since a view has changed its instance. */
  void resetBackoff(long nowNanos) {
    penaltyCount = 0;
    isPaced = false;
    backoffNanos = MIN_BACKOFF_NANOS;
    maxSilenceNanos = MIN_SILENCE_NANOS;
    answerDueNanos = Long.MAX_VALUE;
    if (link == null) {
      dialAtNanos = nowNanos;
    }
  }

  /** Replaces any connection by one that is dialed at a random time within {@code spreadNanos}. */
  void redialWithin(long spreadNanos, long nowNanos) {
    close(0, nowNanos);
    dialWithin(spreadNanos, nowNanos);
  }

  /** Like {@link #resetBackoff}, but dials at a random time within {@code spreadNanos}. */
  void dialWithin(long spreadNanos, long nowNanos) {
    resetBackoff(nowNanos + random.nextLong(spreadNanos));
  }
}
