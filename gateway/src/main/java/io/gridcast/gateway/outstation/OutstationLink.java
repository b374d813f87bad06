package io.gridcast.gateway.outstation;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.LinkParameters;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * The controlled station's side of one connection: framing, sequence numbers, and the standard's
 * default timers. It shares no code with the gateway's link layer, which it tests.
 */
public final class OutstationLink {
  private static final LinkParameters PARAMETERS = LinkParameters.DEFAULT;
  private static final int START_BYTE = 0x68;
  private static final int APCI_BYTES = 6;
  private static final int MAX_FRAME_BYTES = 255;
  private static final int SEQUENCE_MASK = 0x7fff;
  private static final int S_FORMAT = 0x01;
  private static final int STARTDT_ACT = 0x07;
  private static final int STARTDT_CON = 0x0b;
  private static final int STOPDT_ACT = 0x13;
  private static final int STOPDT_CON = 0x23;
  private static final int TESTFR_ACT = 0x43;
  private static final int TESTFR_CON = 0x83;

  private enum State {
    STOPPED,
    STARTED,
    /** STOPDT is confirmed once all sent I frames are acknowledged. */
    STOPPING,
    CLOSED
  }

  /** Receives the input that concerns the whole outstation. */
  interface InputHandler {
    void handleStart(OutstationLink link);

    void handleRequest(OutstationLink link, Asdu request, long nowMillis) throws IOException;
  }

  private record SentFrame(SendQueues.Entry entry, long sendMillis) {}

  final int redundancyGroup;
  final Deque<SendQueues.Entry> responses = new ArrayDeque<>();
  private final long number;
  private final Deque<SentFrame> unacknowledgedFrames = new ArrayDeque<>();
  private final ByteBuffer frame =
      ByteBuffer.allocate(MAX_FRAME_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private State state = State.STOPPED;
  private long sentCount;
  private long receivedCount;
  private long acknowledgedReceivedCount;
  private long firstUnacknowledgedReceiveMillis;
  private long lastReceiveMillis;
  private boolean hasSentTestFrame;

  OutstationLink(long number, int redundancyGroup, long nowMillis) {
    this.number = number;
    this.redundancyGroup = redundancyGroup;
    this.lastReceiveMillis = nowMillis;
  }

  /** Returns the connection's number, counted from 1. */
  public long getNumber() {
    return number;
  }

  public boolean isStarted() {
    return state == State.STARTED;
  }

  public boolean isClosed() {
    return state == State.CLOSED;
  }

  /** Returns how many sent I frames the controlling station has acknowledged. */
  public long getAcknowledgedCount() {
    return sentCount - unacknowledgedFrames.size();
  }

  /** Removes and returns the bytes to write to the connection. */
  public byte[] takeOutput() {
    byte[] bytes = output.toByteArray();
    output.reset();
    return bytes;
  }

  void markStopped() {
    state = State.STOPPED;
  }

  void markClosed() {
    state = State.CLOSED;
  }

  boolean canSendAsdu(int sendWindow) {
    return isStarted() && unacknowledgedFrames.size() < sendWindow;
  }

  /** Writes an I frame. Its N(R) is that of the transmission, however long the entry has waited. */
  void sendEntry(SendQueues.Entry entry, long nowMillis) {
    writeFrame((int) sentCount++ << 1, (int) receivedCount << 1, entry.asdu().encode());
    acknowledgedReceivedCount = receivedCount;
    unacknowledgedFrames.add(new SentFrame(entry, nowMillis));
  }

  List<SendQueues.Entry> getUnacknowledgedEntries() {
    return unacknowledgedFrames.stream().map(SentFrame::entry).toList();
  }

  /** Consumes all of {@code input}, which may begin and end within a frame. */
  void receiveBytes(ByteBuffer input, InputHandler handler, long nowMillis) throws IOException {
    while (input.hasRemaining()) {
      frame.put(input.get());
      if (frame.position() < 2) {
        continue;
      }
      int startByte = Byte.toUnsignedInt(frame.get(0));
      int frameBytes = 2 + Byte.toUnsignedInt(frame.get(1));
      if (startByte != START_BYTE || frameBytes < APCI_BYTES || frameBytes > MAX_FRAME_BYTES) {
        throw new ProtocolException(
            "not an IEC 104 frame: startByte=" + startByte + ", frameBytes=" + frameBytes);
      }
      if (frame.position() == frameBytes) {
        handleFrame(handler, nowMillis);
        frame.clear();
      }
    }
  }

  /** Enforces t1, and sends the acknowledgement or test frame that is due. */
  void advanceTime(long nowMillis) throws SocketTimeoutException {
    long timeoutMillis = PARAMETERS.acknowledgementTimeout().toMillis();
    long testMillis = lastReceiveMillis + PARAMETERS.idleTimeout().toMillis();
    SentFrame oldest = unacknowledgedFrames.peek();
    if (nowMillis - testMillis > timeoutMillis
        || (oldest != null && nowMillis - oldest.sendMillis() > timeoutMillis)) {
      throw new SocketTimeoutException("no acknowledgement within t1=" + timeoutMillis + " ms");
    }
    if (receivedCount - acknowledgedReceivedCount >= PARAMETERS.receiveWindow()
        || nowMillis - firstUnacknowledgedReceiveMillis
            >= PARAMETERS.acknowledgementDelay().toMillis()) {
      acknowledgeFrames();
    }
    if (nowMillis >= testMillis && !hasSentTestFrame) {
      hasSentTestFrame = true;
      writeUnnumberedFrame(TESTFR_ACT);
    }
  }

  private void handleFrame(InputHandler handler, long nowMillis) throws IOException {
    lastReceiveMillis = nowMillis;
    hasSentTestFrame = false;
    int control = Short.toUnsignedInt(frame.getShort(2));
    int receiveSequence = Short.toUnsignedInt(frame.getShort(4)) >> 1;
    if ((control & 1) == 0) {
      if (control >> 1 != (receivedCount & SEQUENCE_MASK)) {
        throw new ProtocolException(
            "sendSequence=" + (control >> 1) + ", expected " + (receivedCount & SEQUENCE_MASK));
      }
      if (receivedCount++ == acknowledgedReceivedCount) {
        firstUnacknowledgedReceiveMillis = nowMillis;
      }
      acceptAcknowledgement(receiveSequence);
      if (isStarted()) {
        byte[] asdu = Arrays.copyOfRange(frame.array(), APCI_BYTES, frame.position());
        handler.handleRequest(this, Asdu.decode(asdu), nowMillis);
      }
    } else if (frame.position() != APCI_BYTES) {
      throw new ProtocolException("an S or U frame has frameBytes=" + frame.position());
    } else if (control == S_FORMAT) {
      acceptAcknowledgement(receiveSequence);
    } else {
      handleUnnumberedFrame(control, handler);
    }
    if (state == State.STOPPING && unacknowledgedFrames.isEmpty()) {
      state = State.STOPPED;
      writeUnnumberedFrame(STOPDT_CON);
    }
  }

  private void handleUnnumberedFrame(int control, InputHandler handler) throws ProtocolException {
    switch (control) {
      case STARTDT_ACT -> {
        state = State.STARTED;
        writeUnnumberedFrame(STARTDT_CON);
        handler.handleStart(this);
      }
      case STOPDT_ACT -> {
        state = State.STOPPING;
        acknowledgeFrames();
      }
      case TESTFR_ACT -> writeUnnumberedFrame(TESTFR_CON);
      case TESTFR_CON -> {}
      default ->
          throw new ProtocolException(
              "unexpected U frame: control=0x" + Integer.toHexString(control));
    }
  }

  private void acceptAcknowledgement(int receiveSequence) throws ProtocolException {
    long newCount = (receiveSequence - getAcknowledgedCount()) & SEQUENCE_MASK;
    if (newCount > unacknowledgedFrames.size()) {
      throw new ProtocolException(
          "receiveSequence=" + receiveSequence + " is outside the send window");
    }
    for (; newCount > 0; newCount--) {
      unacknowledgedFrames.remove();
    }
  }

  private void acknowledgeFrames() {
    if (receivedCount > acknowledgedReceivedCount) {
      writeFrame(S_FORMAT, (int) receivedCount << 1, new byte[0]);
      acknowledgedReceivedCount = receivedCount;
    }
  }

  private void writeUnnumberedFrame(int control) {
    writeFrame(control, 0, new byte[0]);
  }

  /** The narrowing to 16 bits reduces a shifted sequence number modulo 2^15. */
  private void writeFrame(int firstField, int secondField, byte[] asdu) {
    ByteBuffer apci = ByteBuffer.allocate(APCI_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    apci.put((byte) START_BYTE).put((byte) (APCI_BYTES - 2 + asdu.length));
    output.writeBytes(apci.putShort((short) firstField).putShort((short) secondField).array());
    output.writeBytes(asdu);
  }
}
