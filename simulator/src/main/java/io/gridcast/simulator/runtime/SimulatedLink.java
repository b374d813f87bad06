package io.gridcast.simulator.runtime;

import io.gridcast.protocol.Limits;
import io.gridcast.protocol.link.Link;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection. As with TCP, a partition stalls frames without losing them. As in the
 * real transport, a link closes when its peer has been silent for {@code SILENCE_TIMEOUT_NANOS}.
 */
public final class SimulatedLink implements Link {
  private static final byte[] OPEN = new byte[0];
  private static final byte[] CLOSE = new byte[0];
  private static final long SILENCE_TIMEOUT_NANOS = 8 * Nanos.SECOND;

  /** What each end sends in a TLS handshake. */
  private static final int HANDSHAKE_BYTES = 1400;

  private static final int FRAMES_PER_ROUND = 16;
  private static final long TAIL_PROBE_DELAY_NANOS = 2 * Nanos.MILLISECOND;
  private static final long MIN_RETRANSMIT_NANOS = 20 * Nanos.MILLISECOND;
  private static final long MAX_RETRANSMIT_NANOS = Nanos.SECOND;

  private final LinkNetwork network;
  private final LinkNetwork.Endpoint owner;
  private final LinkNetwork.Address address;
  private final Scheduler.Timer transmitTimer;
  private final Deque<Segment> inFlight = new ArrayDeque<>();
  private final Deque<byte[]> received = new ArrayDeque<>();
  private final List<byte[]> unsent = new ArrayList<>();
  private @Nullable SimulatedLink peer;
  private long silentNanos;
  private long sentAtNanos = -1;
  private long receivedAtNanos = -1;
  private int heartbeatIntervalCount = 1;
  private int framesPerRound = FRAMES_PER_ROUND;
  private int idleIntervalCount;
  private long retransmitNanos = MIN_RETRANSMIT_NANOS;
  private int unreadBytes;
  private int maxFrameBytes = Limits.MAX_HELLO_BYTES;
  private boolean isOpen;
  private boolean isClosed;
  private boolean isReading = true;
  private boolean isReadQueued;

  // Only on an access link that loses packets.
  private @Nullable LossRecovery recovery;
  private LossRecovery.@Nullable Transmission lastTransmission;
  private long lastWriteNanos = -1;
  private boolean hasTailProbes;

  private record Segment(
      long firstPacketNanos,
      long arrivalNanos,
      byte[] frame,
      LossRecovery.@Nullable Transmission transmission) {
    long getDeliveryNanos() {
      return arrivalNanos + (transmission == null ? 0 : transmission.getDelayNanos());
    }
  }

  SimulatedLink(LinkNetwork network, LinkNetwork.Endpoint owner, LinkNetwork.Address address) {
    this.network = network;
    this.owner = owner;
    this.address = address;
    transmitTimer = network.getScheduler().createTimer(this::transmitSegments);
  }

  public SimulatedProcess getProcess() {
    return owner.process();
  }

  public SimulatedProcess getRemoteProcess() {
    return getPeer().getProcess();
  }

  /** Returns the listening socket through which the connection was made. */
  public LinkNetwork.Address getAddress() {
    return address;
  }

  public VerificationKey getLocalKey() {
    return owner.key();
  }

  @Override
  public VerificationKey getRemoteKey() {
    return getPeer().owner.key();
  }

  @Override
  public void send(byte[] frame) {
    if (!isClosed) {
      unreadBytes += frame.length;
      if (isOpen) {
        transmitFrame(frame);
      } else {
        unsent.add(frame);
      }
    }
  }

  @Override
  public int getQueuedBytes() {
    return Math.max(0, unreadBytes - network.getSocketBufferBytes());
  }

  @Override
  public void setMaxFrameBytes(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  @Override
  public void setReading(boolean reading) {
    isReading = reading;
    queueRead();
  }

  @Override
  public boolean hasPartialFrame() {
    Segment next = peer == null ? null : peer.inFlight.peek();
    return next != null
        && next.firstPacketNanos < next.arrivalNanos
        && next.firstPacketNanos <= network.getScheduler().getNowNanos();
  }

  @Override
  public void useSparseHeartbeats() {
    heartbeatIntervalCount = SPARSE_HEARTBEAT_FACTOR;
  }

  @Override
  public void setTailProbes(boolean isEnabled) {
    hasTailProbes = isEnabled;
  }

  @Override
  public void useLongTurns() {
    framesPerRound = LONG_TURN_FRAME_COUNT;
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      received.clear();
      network.removeLink(this);
      if (getQueuedBytes() > 0) {
        inFlight.clear();
      }
      if (peer != null && getProcess().getMachine().isPowered()) {
        enqueueSegment(CLOSE);
      }
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  void acceptFrom(SimulatedLink dialer) {
    peer = dialer;
    dialer.peer = this;
    receiveFrame(OPEN);
  }

  void failUnlessOpen() {
    if (!isOpen) {
      received.clear();
      receiveFrame(CLOSE);
    }
  }

  /** Drops what is in flight or unread at this end, and tells both ends. */
  public void resetConnection() {
    received.clear();
    inFlight.clear();
    receiveFrame(CLOSE);
    if (peer != null) {
      peer.inFlight.clear();
      peer.receiveFrame(CLOSE);
    }
  }

  /** Stands for the transport's heartbeats over the last {@code elapsedNanos}. */
  void checkSilence(long elapsedNanos) {
    if (isOpen) {
      boolean isHeard =
          !getPeer().isClosed
              && !getRemoteProcess().isPaused()
              && network
                  .getConditions()
                  .isReachable(getRemoteProcess().getMachine(), getProcess().getMachine());
      silentNanos = isHeard ? 0 : silentNanos + elapsedNanos;
      if (++idleIntervalCount >= heartbeatIntervalCount) {
        passAccessLink(0, network.getScheduler().getNowNanos());
      }
      if (silentNanos >= SILENCE_TIMEOUT_NANOS + 2 * elapsedNanos * (heartbeatIntervalCount - 1)) {
        receiveFrame(CLOSE);
      }
    }
  }

  void onProcessExit() {
    if (!getProcess().getMachine().isPowered()) {
      inFlight.clear();
    }
    close();
  }

  private SimulatedLink getPeer() {
    return Objects.requireNonNull(peer, "the link has not opened");
  }

  private void transmitFrame(byte[] frame) {
    network.getObserver().onSend(this, frame);
    chargeFrame(CpuCost.FRAME_SENT, frame, sentAtNanos);
    sentAtNanos = network.getScheduler().getNowNanos();
    enqueueSegment(frame);
  }

  /** The scheduler's time stands still during a round. */
  private void chargeFrame(CpuCost cost, byte[] frame, long previousNanos) {
    boolean isFurther =
        framesPerRound == LONG_TURN_FRAME_COUNT
            && previousNanos == network.getScheduler().getNowNanos();
    owner.thread().chargeCpu(isFurther ? CpuCost.FURTHER_FRAME : cost, frame.length);
  }

  private void enqueueSegment(byte[] frame) {
    AccessLink.Arrival arrival =
        passAccessLink(
            frame == OPEN ? HANDSHAKE_BYTES : frame.length, owner.thread().getSimulatedNanos());
    long delayNanos =
        network
            .getConditions()
            .drawDelayNanos(getProcess().getMachine(), getRemoteProcess().getMachine());
    long arrivalNanos = arrival.lastNanos() + delayNanos;
    if (inFlight.isEmpty()) {
      transmitTimer.scheduleAt(arrivalNanos);
    }
    inFlight.add(new Segment(arrival.firstNanos() + delayNanos, arrivalNanos, frame, drawLoss()));
  }

  /** The frames of one round share a segment. */
  private LossRecovery.@Nullable Transmission drawLoss() {
    AccessLink access =
        network.findAccessLink(getProcess().getMachine(), getRemoteProcess().getMachine());
    Scheduler scheduler = network.getScheduler();
    long nowNanos = scheduler.getNowNanos();
    if (access == null || !access.hasLoss() || nowNanos == lastWriteNanos) {
      return lastTransmission;
    }
    LossRecovery sender =
        recovery != null ? recovery : new LossRecovery(access, scheduler, this::scheduleDelivery);
    recovery = sender;
    lastWriteNanos = nowNanos;
    lastTransmission = sender.sendSegment();
    if (hasTailProbes || getPeer().hasTailProbes) {
      scheduler.scheduleAfter(
          TAIL_PROBE_DELAY_NANOS,
          () -> {
            if (lastWriteNanos == nowNanos) {
              sender.sendSegment();
            }
          });
    }
    return lastTransmission;
  }

  private void scheduleDelivery() {
    if (!inFlight.isEmpty()) {
      transmitTimer.scheduleAt(inFlight.element().getDeliveryNanos());
    }
  }

  private AccessLink.Arrival passAccessLink(int frameBytes, long nowNanos) {
    idleIntervalCount = 0;
    return network.passAccessLink(
        getProcess().getMachine(), getRemoteProcess().getMachine(), frameBytes, nowNanos);
  }

  private void transmitSegments() {
    long nowNanos = network.getScheduler().getNowNanos();
    if (inFlight.isEmpty() || (isClosed && getPeer().isClosed)) {
      return;
    }
    if (!network
        .getConditions()
        .isReachable(getProcess().getMachine(), getRemoteProcess().getMachine())) {
      transmitTimer.scheduleAt(nowNanos + retransmitNanos);
      retransmitNanos = Math.min(2 * retransmitNanos, MAX_RETRANSMIT_NANOS);
      return;
    }
    retransmitNanos = MIN_RETRANSMIT_NANOS;
    if (getPeer().isClosed && getPeer().inFlight.isEmpty()) {
      inFlight.clear();
      receiveFrame(CLOSE);
    }
    while (!inFlight.isEmpty() && inFlight.element().getDeliveryNanos() <= nowNanos) {
      getPeer().receiveFrame(inFlight.remove().frame);
    }
    scheduleDelivery();
  }

  private void receiveFrame(byte[] frame) {
    if (!isClosed) {
      received.add(frame);
      queueRead();
    }
  }

  private void queueRead() {
    if (isReading && !isReadQueued && !received.isEmpty()) {
      isReadQueued = true;
      owner.thread().submitEvent(this::readFrames);
    }
  }

  private void readFrames() {
    for (int count = 0; count < framesPerRound && isReading && !received.isEmpty(); count++) {
      dispatchFrame(received.remove(), owner.thread().getMonotonicNanos());
    }
    isReadQueued = false;
    queueRead();
  }

  private void dispatchFrame(byte[] frame, long nowNanos) {
    if (frame == OPEN) {
      isOpen = true;
      if (!getPeer().isOpen) {
        enqueueSegment(OPEN);
      }
      unsent.forEach(this::transmitFrame);
      unsent.clear();
      owner.listener().onOpen(this, nowNanos);
    } else if (frame == CLOSE || frame.length > maxFrameBytes) {
      close();
      owner.listener().onClose(this, nowNanos);
    } else {
      if (getPeer().getQueuedBytes() > 0) {
        getPeer().owner.thread().requestPoll(); // Its socket has become writable.
      }
      getPeer().unreadBytes -= frame.length;
      chargeFrame(CpuCost.FRAME_RECEIVED, frame, receivedAtNanos);
      receivedAtNanos = network.getScheduler().getNowNanos();
      owner.listener().onFrame(this, frame, nowNanos);
    }
  }
}
