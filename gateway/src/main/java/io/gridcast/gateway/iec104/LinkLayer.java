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
 * One side of an IEC 60870-5-104 connection: framing, sequence numbers, windows and timers. {@link
 * #startDataTransfer} makes it the controlling station, and {@link #awaitDataTransfer} the
 * controlled one. It has no socket or clock. Any {@link IOException} but a {@link
 * MalformedAsduException} ends the connection.
 *
 * <p>A received I frame is acknowledged only after {@link #releaseFrame}, so the outstation keeps
 * responsibility for its data until the caller has stored it.
 */
public final class LinkLayer {
  public static final int MAX_FRAME_BYTES = 255;

  /** In place of a frame number. It counts as acknowledged. */
  public static final long NOT_SENT = -1;

  private static final int START_BYTE = 0x68;
  private static final int HEADER_BYTES = 2;
  private static final int CONTROL_BYTES = 4;
  private static final int SEQUENCE_MASK = 0x7fff;
  private static final int S_FORMAT = 0x01;
  private static final int STARTDT_ACT = 0x07;
  private static final int STARTDT_CON = 0x0b;
  private static final int STOPDT_ACT = 0x13;
  private static final int STOPDT_CON = 0x23;
  private static final int TESTFR_ACT = 0x43;
  private static final int TESTFR_CON = 0x83;
  private static final byte[] NO_ASDU = new byte[0];

  /** Writes whole frames without queueing them. */
  public interface FrameWriter {
    /** Returns false, having written nothing, if {@code deadlineNanos} has passed. */
    boolean writeFrame(ByteBuffer frame, long deadlineNanos) throws IOException;
  }

  private final LinkParameters parameters;
  private final FrameWriter writer;
  private final Deque<Long> unacknowledgedSendTimes = new ArrayDeque<>();
  private boolean started;
  private boolean isControlled;

  /** STOPDT is confirmed once all sent I frames are acknowledged. */
  private boolean isStopping;

  private long sentCount;
  private long receivedCount;
  private long releasedCount;
  private long acknowledgedReceivedCount;
  private long lastReceiveNanos;

  /** The last acknowledgement, or the arrival of the first frame after it. */
  private long acknowledgementWaitStartNanos;

  /** The U frame that confirms the outstanding activation, or 0 if there is none. */
  private int awaitedConfirmation;

  private long activationSendNanos;

  // Counts of sent frames: to verify, sent before the outstanding test frame, and sent before the
  // last confirmed one.
  private long deliveryTargetCount;
  private long testedSentCount;
  private long deliveredCount;

  public LinkLayer(LinkParameters parameters, FrameWriter writer) {
    this.parameters = parameters;
    this.writer = writer;
  }

  /**
   * Asks the outstation to start data transfer. Returns false, unsent, after {@code deadlineNanos}.
   */
  public boolean startDataTransfer(long nowNanos, long deadlineNanos) throws IOException {
    lastReceiveNanos = nowNanos;
    return sendActivation(STARTDT_ACT, STARTDT_CON, nowNanos, deadlineNanos);
  }

  /** Lets the peer start and stop data transfer. */
  public void awaitDataTransfer(long nowNanos) {
    lastReceiveNanos = nowNanos;
    isControlled = true;
  }

  public boolean isStarted() {
    return started;
  }

  public boolean canSendAsdu() {
    return started && unacknowledgedSendTimes.size() < parameters.sendWindow();
  }

  /** Writes an I frame and returns its number. Requires {@link #canSendAsdu}. */
  public long sendAsdu(Asdu asdu, long nowNanos) throws IOException {
    return writeInformationFrame(asdu, nowNanos, Long.MAX_VALUE);
  }

  /**
   * Like {@link #sendAsdu}, but returns {@link #NOT_SENT} after {@code deadlineNanos}. A test frame
   * follows, whose confirmation proves the delivery without the delay of the outstation's t2.
   */
  public long sendCommand(Asdu asdu, long nowNanos, long deadlineNanos) throws IOException {
    long frameNumber = writeInformationFrame(asdu, nowNanos, deadlineNanos);
    deliveryTargetCount = sentCount;
    return frameNumber;
  }

  /** Returns whether the outstation has acknowledged the I frame {@code frameNumber}. */
  public boolean isAcknowledged(long frameNumber) {
    return frameNumber < sentCount - unacknowledgedSendTimes.size();
  }

  /** Returns whether the I frame {@code frameNumber} is known to have left the network. */
  public boolean isDelivered(long frameNumber) {
    return frameNumber < deliveredCount || isAcknowledged(frameNumber);
  }

  public long getReceivedCount() {
    return receivedCount;
  }

  /** Returns the number of received I frames whose acknowledgement has been written. */
  public long getAcknowledgedCount() {
    return acknowledgedReceivedCount;
  }

  /** Returns whether STARTDT or a test frame is unconfirmed. */
  public boolean isTestPending() {
    return awaitedConfirmation != 0;
  }

  /** Requires that {@link #isTestPending} is false, since confirmations have no number. */
  public void sendTestFrame(long nowNanos) throws IOException {
    testedSentCount = sentCount;
    sendActivation(TESTFR_ACT, TESTFR_CON, nowNanos, Long.MAX_VALUE);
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
        if (isControlled && !started) {
          throw new ProtocolException("an I frame arrived while data transfer is stopped");
        }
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
      if (isStopping && unacknowledgedSendTimes.isEmpty()) {
        isStopping = false;
        sendAcknowledgement(nowNanos);
        writeFrame(STOPDT_CON, 0, NO_ASDU, Long.MAX_VALUE);
      }
    }
    return null;
  }

  /** Allows the oldest received I frame that is not yet released to be acknowledged. */
  public void releaseFrame() {
    releasedCount++;
  }

  /** Acknowledges the released frames at once, so that the outstation's window stays open. */
  public void sendAcknowledgement(long nowNanos) throws IOException {
    if (releasedCount > acknowledgedReceivedCount) {
      writeFrame(S_FORMAT, (int) releasedCount << 1, NO_ASDU, Long.MAX_VALUE);
      acknowledgedReceivedCount = releasedCount;
      acknowledgementWaitStartNanos = nowNanos;
    }
  }

  /** Returns whether received frames have waited for t2 without any acknowledgement. */
  public boolean isAcknowledgementOverdue(long nowNanos) {
    return receivedCount > acknowledgedReceivedCount
        && nowNanos - acknowledgementWaitStartNanos >= parameters.acknowledgementDelay().toNanos();
  }

  /** Enforces t1, and sends the test frame that a command or t3 makes due. */
  public void advanceTime(long nowNanos) throws IOException {
    long timeoutNanos = parameters.acknowledgementTimeout().toNanos();
    Long oldestSendNanos = unacknowledgedSendTimes.peek();
    if ((oldestSendNanos != null && nowNanos - oldestSendNanos >= timeoutNanos)
        || (awaitedConfirmation != 0 && nowNanos - activationSendNanos >= timeoutNanos)) {
      throw new SocketTimeoutException(
          "no acknowledgement within t1=" + parameters.acknowledgementTimeout().toMillis() + " ms");
    }
    if ((started || isControlled)
        && !isTestPending()
        && (!isDelivered(deliveryTargetCount - 1)
            || nowNanos - lastReceiveNanos >= parameters.idleTimeout().toNanos())) {
      sendTestFrame(nowNanos);
    }
  }

  private long writeInformationFrame(Asdu asdu, long nowNanos, long deadlineNanos)
      throws IOException {
    if (!canSendAsdu()) {
      throw new IllegalStateException("data transfer is stopped or the send window is full");
    }
    if (!writeFrame((int) sentCount << 1, (int) releasedCount << 1, asdu.encode(), deadlineNanos)) {
      return NOT_SENT;
    }
    acknowledgedReceivedCount = releasedCount;
    unacknowledgedSendTimes.add(nowNanos);
    return sentCount++;
  }

  private void acceptSendSequence(int sendSequence, long nowNanos) throws ProtocolException {
    if (sendSequence != (receivedCount & SEQUENCE_MASK)) {
      throw new ProtocolException(
          "sendSequence=" + sendSequence + ", expected " + (receivedCount & SEQUENCE_MASK));
    }
    if (receivedCount++ == acknowledgedReceivedCount) {
      acknowledgementWaitStartNanos = nowNanos;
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
      writeFrame(TESTFR_CON, 0, NO_ASDU, Long.MAX_VALUE);
    } else if (control == STARTDT_ACT) { // An outstation may also be a controlling station.
      writeFrame(STARTDT_CON, 0, NO_ASDU, Long.MAX_VALUE);
      started |= isControlled;
      isStopping = false;
    } else if (control == STOPDT_ACT && isControlled) {
      started = false;
      isStopping = true;
    } else if (control == awaitedConfirmation) {
      started |= !isControlled;
      deliveredCount = testedSentCount;
      awaitedConfirmation = 0;
    } else if (control != TESTFR_CON && control != STARTDT_CON) {
      throw new ProtocolException("unexpected U frame: control=0x" + Integer.toHexString(control));
    }
  }

  private boolean sendActivation(
      int activation, int confirmation, long nowNanos, long deadlineNanos) throws IOException {
    if (!writeFrame(activation, 0, NO_ASDU, deadlineNanos)) {
      return false;
    }
    awaitedConfirmation = confirmation;
    activationSendNanos = nowNanos;
    return true;
  }

  /** The narrowing to 16 bits reduces a shifted sequence number modulo 2^15. */
  private boolean writeFrame(int firstField, int secondField, byte[] asdu, long deadlineNanos)
      throws IOException {
    ByteBuffer frame =
        ByteBuffer.allocate(HEADER_BYTES + CONTROL_BYTES + asdu.length)
            .order(ByteOrder.LITTLE_ENDIAN);
    frame.put((byte) START_BYTE).put((byte) (CONTROL_BYTES + asdu.length));
    return writer.writeFrame(
        frame.putShort((short) firstField).putShort((short) secondField).put(asdu).flip(),
        deadlineNanos);
  }
}
