package io.gridcast.protocol.transport;

import io.gridcast.base.Encoder;
import io.gridcast.fuzz.FuzzTarget;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.List;

/** The length-prefixed framing inside TLS. */
public final class FramingTargets {
  private FramingTargets() {}

  public static List<FuzzTarget> listTargets() {
    byte[] seed =
        new Encoder(32)
            .putBytes(new byte[3])
            .putInt(FrameWriter.HEARTBEAT_LENGTH)
            .putBytes(new byte[9])
            .toBytes();
    return List.of(
        FuzzTarget.create(
                "link-framing",
                List.of(seed),
                input ->
                    FuzzTarget.checkCanonical(
                        readFrames(input, Math.max(1, input.length)), readFrames(input, 1)))
            .withException(ProtocolException.class));
  }

  /** The frames must not depend on how the stream is cut into reads. */
  private static byte[] readFrames(byte[] input, int readBytes) throws ProtocolException {
    FrameReader reader = new FrameReader(byte[]::new);
    Encoder frames = new Encoder(input.length);
    for (int offset = 0; offset < input.length; offset += readBytes) {
      ByteBuffer source =
          ByteBuffer.wrap(input, offset, Math.min(readBytes, input.length - offset));
      while (source.hasRemaining()) {
        byte[] frame = reader.readFrame(source);
        if (frame != null) {
          frames.putBytes(frame);
        }
      }
    }
    return frames.toBytes();
  }
}
