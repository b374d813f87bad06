package io.gridcast.protocol.multiplex;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The frames of a {@link MultiplexedLink}. Each starts with 2 bytes: its kind in the upper 2 bits,
 * and its channel's id in the others. A preface precedes those of the dialer's first frame.
 */
final class ChannelFrame {
  static final int HEADER_BYTES = 2;

  /** With its header and length, a fragment fills one TLS record. */
  static final int FRAGMENT_BYTES = 16 * 1024 - 64;

  /** What one {@link Kind#CREDIT} returns to the sender's window. */
  static final int CREDIT_BYTES = 32 * 1024;

  /** Its type differs from that of a client's and of a peer's hello. */
  private static final byte[] PREFACE = {0x7f, Limits.PROTOCOL_VERSION};

  /** Bounds the number of frames in a window, and the heap that they occupy. */
  private static final int OVERHEAD_BYTES = 64;

  private static final int KIND_SHIFT = 6;
  private static final Kind[] KINDS = Kind.values();

  enum Kind {
    /** A whole frame of the channel, or its last part. A dialer's first one opens the channel. */
    LAST,
    /** {@link #FRAGMENT_BYTES} of a longer frame. */
    FRAGMENT,
    /** With 4 bytes, it adds that many to the whole link's {@link BulkWindow} instead. */
    CREDIT,
    /** The channel's id is free once each end has sent it. */
    CLOSE
  }

  private ChannelFrame() {}

  static byte[] addPreface(byte[] frame) {
    return new Encoder(PREFACE.length + frame.length)
        .putFixedBytes(PREFACE)
        .putFixedBytes(frame)
        .toBytes();
  }

  static byte[] removePreface(byte[] frame) {
    return Arrays.copyOfRange(frame, PREFACE.length, frame.length);
  }

  static boolean hasPreface(byte[] frame) {
    return frame.length >= PREFACE.length && frame[0] == PREFACE[0] && frame[1] == PREFACE[1];
  }

  /** Returns a frame whose {@code payloadBytes} the caller fills. */
  static byte[] createFrame(Kind kind, int channelId, int payloadBytes) {
    byte[] frame = new byte[HEADER_BYTES + payloadBytes];
    frame[0] = (byte) ((kind.ordinal() << KIND_SHIFT) | (channelId >> Byte.SIZE));
    frame[1] = (byte) channelId;
    return frame;
  }

  /**
   * Returns the kind of {@code frame}.
   *
   * @throws MalformedDataException if the frame's length does not fit it
   */
  static Kind readKind(byte[] frame) {
    int payloadBytes = frame.length - HEADER_BYTES;
    Kind kind = payloadBytes < 0 ? Kind.CLOSE : KINDS[(frame[0] & 0xff) >> KIND_SHIFT];
    boolean isValid =
        switch (kind) {
          case LAST -> payloadBytes <= FRAGMENT_BYTES;
          case FRAGMENT -> payloadBytes == FRAGMENT_BYTES;
          case CREDIT -> payloadBytes == 0 || payloadBytes == Integer.BYTES;
          case CLOSE -> payloadBytes == 0;
        };
    if (!isValid) {
      throw new MalformedDataException("invalid channel frame with length=" + frame.length);
    }
    return kind;
  }

  static byte[] createBulkCredit(int byteCount) {
    byte[] frame = createFrame(Kind.CREDIT, 0, Integer.BYTES);
    ByteBuffer.wrap(frame).putInt(HEADER_BYTES, byteCount);
    return frame;
  }

  /** Returns the credit of a frame of {@link #createBulkCredit}. */
  static int readBulkCredit(byte[] frame) {
    return Decoder.checkRange(
        "bulkCredit", ByteBuffer.wrap(frame).getInt(HEADER_BYTES), 2 * BulkWindow.MAX_BYTES);
  }

  static int readChannelId(byte[] frame) {
    return ((frame[0] & ((1 << KIND_SHIFT) - 1)) << Byte.SIZE) | (frame[1] & 0xff);
  }

  /** Returns what a frame with {@code payloadBytes} takes of its channel's window. */
  static int getCostBytes(Kind kind, int payloadBytes) {
    return payloadBytes + (kind == Kind.LAST ? OVERHEAD_BYTES : 0);
  }
}
