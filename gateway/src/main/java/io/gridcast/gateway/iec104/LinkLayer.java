package io.gridcast.gateway.iec104;

import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The controlling station's side of one IEC 60870-5-104 connection: framing, sequence numbers,
 * windows and timers. It has no socket or clock. Any {@link IOException} but a {@link
 * MalformedAsduException} ends the connection.
 *
 * <p>A received I frame is acknowledged only after {@link #releaseFrame}, so the outstation keeps
 * responsibility for its data until the caller has stored it.
 */
public final class LinkLayer {
  public static final int MAX_FRAME_BYTES = 255;
  private static final int START_BYTE = 0x68;
  private static final int HEADER_BYTES = 2;
  private static final int CONTROL_BYTES = 4;
  private static final int SEQUENCE_MASK = 0x7fff;
  private static final int S_FORMAT = 0x01;
  private static final int STARTDT_ACT = 0x07;
  private static final int STARTDT_CON = 0x0b;
  private static final int TESTFR_ACT = 0x43;
  private static final int TESTFR_CON = 0x83;
  private static final byte[] NO_ASDU = new byte[0];

  /** Writes whole frames without queueing them. */
  public interface FrameWriter {
    void writeFrame(ByteBuffer frame) throws IOException;
  }

  private final LinkParameters parameters;
  private final FrameWriter writer;
  private final Deque<Long> unacknowledgedSendTimes = new ArrayDeque<>();
  private boolean started;
  private long sentCount;
  private long receivedCount;
  private long releasedCount;
  private long acknowledgedReceivedCount;
  private long lastReceiveNanos;
  private long firstUnacknowledgedReceiveNanos;

  /** The U frame that confirms the outstanding activation, or 0 if there is none. */
  private int awaitedConfirmation;

  private long activationSendNanos;

  // Counts of received frames: to acknowledge at once, to verify, acknowledged before the
  // outstanding test frame, and acknowledged before the last confirmed one.
  private long expeditedCount;
  private long verificationTargetCount;
  private long testedCount;
  private long verifiedCount;

  // Counts of sent frames: to verify, sent before the outstanding test frame, and sent before the
  // last confirmed one.
  private long deliveryTargetCount;
  private long testedSentCount;
  private long deliveredCount;

  // Counts of activations: sent, confirmed, and to be confirmed for a verification.
  private long activationCount;
  private long confirmedActivationCount;
  private long activationTargetCount;

  public LinkLayer(LinkParameters parameters, FrameWriter writer) {
    this.parameters = parameters;
    this.writer = writer;
  }

  /** Asks the outstation to start data transfer. */
  public void startDataTransfer(long nowNanos) throws IOException {
    lastReceiveNanos = nowNanos;
    sendActivation(STARTDT_ACT, STARTDT_CON, nowNanos);
  }

  public boolean isStarted() {
    return started;
  }

  public boolean canSendAsdu() {
    return started && unacknowledgedSendTimes.size() < parameters.sendWindow();
  }

  /** Writes an I frame and returns its number. Requires {@link #canSendAsdu}. */
  public long sendAsdu(Asdu asdu, long nowNanos) throws IOException {
    if (!canSendAsdu()) {
      throw new IllegalStateException("data transfer is stopped or the send window is full");
    }
    writeFrame((int) sentCount << 1, (int) releasedCount << 1, asdu.encode());
    acknowledgedReceivedCount = releasedCount;
    unacknowledgedSendTimes.add(nowNanos);
    return sentCount++;
  }

  /** Returns whether the outstation has acknowledged the I frame {@code frameNumber}. */
  public boolean isAcknowledged(long frameNumber) {
    return frameNumber < sentCount - unacknowledgedSendTimes.size();
  }

  /** Returns whether the I frame {@code frameNumber} is known to have left the network. */
  public boolean isDelivered(long frameNumber) {
    return frameNumber < deliveredCount || isAcknowledged(frameNumber);
  }

  /** Follows the sent I frames with a test frame, which is confirmed without the delay of t2. */
  public void verifyDelivery() {
    deliveryTargetCount = sentCount;
  }

  /**
   * Returns whether the outstation may be unable to send until frames are released. Its k is at
   * least 1.5 times w, so over half of w are then unreleased.
   */
  public boolean isReceiveWindowFull() {
    return receivedCount - acknowledgedReceivedCount >= parameters.receiveWindow()
        && receivedCount - releasedCount > parameters.receiveWindow() / 2;
  }

  /**
   * Consumes whole frames from {@code input} up to the next I frame, and returns its ASDU or null.
   */
  public @Nullable Asdu receiveAsdu(ByteBuffer input, long nowNanos) throws IOException {
    input.order(ByteOrder.LITTLE_ENDIAN);
    while (input.remaining() >= HEADER_BYTES) {
      int startByte = Byte.toUnsignedInt(input.get(input.position()));
      int length = Byte.toUnsignedInt(input.get(input.position() + 1));
      if (startByte != START_BYTE
          || length < CONTROL_BYTES
          || length > MAX_FRAME_BYTES - HEADER_BYTES) {
        throw new ProtocolException(
            "not an IEC 104 frame: startByte=" + startByte + ", length=" + length);
      }
      if (input.remaining() < HEADER_BYTES + length) {
        return null;
      }
      input.position(input.position() + HEADER_BYTES);
      int control = Short.toUnsignedInt(input.getShort());
      int receiveSequence = Short.toUnsignedInt(input.getShort()) >> 1;
      byte[] body = new byte[length - CONTROL_BYTES];
      input.get(body);
      lastReceiveNanos = nowNanos;
      if ((control & 1) == 0) {
        acceptSendSequence(control >> 1, nowNanos);
        acceptAcknowledgement(receiveSequence);
        return Asdu.decode(body);
      } else if (body.length != 0) {
        throw new ProtocolException("an S or U frame has length=" + length);
      } else if (control == S_FORMAT) {
        acceptAcknowledgement(receiveSequence);
      } else {
        handleUnnumberedFrame(control);
      }
    }
    return null;
  }

  /** Allows the oldest received I frame that is not yet released to be acknowledged. */
  public void releaseFrame() {
    releasedCount++;
  }

  /** Has the next {@link #advanceTime} acknowledge the released frames, regardless of w and t2. */
  public void expediteAcknowledgement() {
    expeditedCount = releasedCount;
  }

  /**
   * Expedites the acknowledgement and follows it with a test frame, whose confirmation proves that
   * the outstation has received it.
   */
  public void verifyAcknowledgement() {
    expediteAcknowledgement();
    verificationTargetCount = releasedCount;
  }

  /** Starts a verification that needs a new test frame, even if no frame is unverified. */
  public void verifyConnection() {
    activationTargetCount = activationCount + 1;
  }

  public boolean isVerificationPending() {
    return verifiedCount < verificationTargetCount
        || confirmedActivationCount < activationTargetCount;
  }

  /** Enforces t1, and sends the acknowledgement or test frame that is due. */
  public void advanceTime(long nowNanos) throws IOException {
    long timeoutNanos = parameters.acknowledgementTimeout().toNanos();
    Long oldestSendNanos = unacknowledgedSendTimes.peek();
    if ((oldestSendNanos != null && nowNanos - oldestSendNanos >= timeoutNanos)
        || (awaitedConfirmation != 0 && nowNanos - activationSendNanos >= timeoutNanos)) {
      throw new SocketTimeoutException(
          "no acknowledgement within t1=" + parameters.acknowledgementTimeout().toMillis() + " ms");
    }
    boolean acknowledgementDue =
        expeditedCount > acknowledgedReceivedCount
            || releasedCount - acknowledgedReceivedCount >= parameters.receiveWindow()
            || nowNanos - firstUnacknowledgedReceiveNanos
                >= parameters.acknowledgementDelay().toNanos();
    if (releasedCount > acknowledgedReceivedCount && acknowledgementDue) {
      writeFrame(S_FORMAT, (int) releasedCount << 1, NO_ASDU);
      acknowledgedReceivedCount = releasedCount;
    }
    if (awaitedConfirmation == 0
        && (isVerificationPending()
            || !isDelivered(deliveryTargetCount - 1)
            || nowNanos - lastReceiveNanos >= parameters.idleTimeout().toNanos())) {
      testedCount = acknowledgedReceivedCount;
      testedSentCount = sentCount;
      sendActivation(TESTFR_ACT, TESTFR_CON, nowNanos);
    }
  }

  private void acceptSendSequence(int sendSequence, long nowNanos) throws ProtocolException {
    if (!started) {
      throw new ProtocolException("an I frame arrived before the confirmation of STARTDT");
    }
    if (sendSequence != (receivedCount & SEQUENCE_MASK)) {
      throw new ProtocolException(
          "sendSequence=" + sendSequence + ", expected " + (receivedCount & SEQUENCE_MASK));
    }
    if (receivedCount++ == acknowledgedReceivedCount) {
      firstUnacknowledgedReceiveNanos = nowNanos;
    }
  }

  private void acceptAcknowledgement(int receiveSequence) throws ProtocolException {
    long remainingCount = (sentCount - receiveSequence) & SEQUENCE_MASK;
    if (remainingCount > unacknowledgedSendTimes.size()) {
      throw new ProtocolException(
          "receiveSequence=" + receiveSequence + " is outside the send window");
    }
    while (unacknowledgedSendTimes.size() > remainingCount) {
      unacknowledgedSendTimes.remove();
    }
  }

  private void handleUnnumberedFrame(int control) throws IOException {
    if (control == TESTFR_ACT) {
      writeFrame(TESTFR_CON, 0, NO_ASDU);
    } else if (control == awaitedConfirmation) {
      started = true;
      verifiedCount = testedCount;
      deliveredCount = testedSentCount;
      confirmedActivationCount = activationCount;
      awaitedConfirmation = 0;
    } else if (control != TESTFR_CON) {
      throw new ProtocolException("unexpected U frame: control=0x" + Integer.toHexString(control));
    }
  }

  private void sendActivation(int activation, int confirmation, long nowNanos) throws IOException {
    awaitedConfirmation = confirmation;
    activationCount++;
    activationSendNanos = nowNanos;
    writeFrame(activation, 0, NO_ASDU);
  }

  /** The narrowing to 16 bits reduces a shifted sequence number modulo 2^15. */
  private void writeFrame(int firstField, int secondField, byte[] asdu) throws IOException {
    ByteBuffer frame =
        ByteBuffer.allocate(HEADER_BYTES + CONTROL_BYTES + asdu.length)
            .order(ByteOrder.LITTLE_ENDIAN);
    frame.put((byte) START_BYTE).put((byte) (CONTROL_BYTES + asdu.length));
    writer.writeFrame(
        frame.putShort((short) firstField).putShort((short) secondField).put(asdu).flip());
  }
}
