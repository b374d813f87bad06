package io.gridcast.wormhole.tools;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.link.AgentFrame;
import io.gridcast.wormhole.link.AgentRequest;

/** The agent's half of the host link's encoding, which a wormhole never runs. */
public final class AgentCodec {
  private AgentCodec() {}

  public static byte[] encodeFrame(AgentFrame frame) {
    return writeFrame(frame, new Encoder(AgentFrame.FRAME_BYTES)).toPaddedBytes();
  }

  /** Writes what {@link AgentFrame#readFrom} reads, and returns {@code out}. */
  public static Encoder writeFrame(AgentFrame frame, Encoder out) {
    if (frame instanceof AgentFrame.Hello hello) {
      return out.putByte(0).putInt(hello.version()).put(hello.cellId());
    } else if (frame instanceof AgentFrame.Report report) {
      out.putByte(1).putInt(report.shard()).putByte(report.directoryMask());
      return out.putLong(report.freeBytes()).putLong(report.bytesPerSecond());
    } else if (frame instanceof AgentFrame.Running running) {
      out.putByte(2).putInt(running.shard());
      return out.putLong(running.incarnation()).putLong(running.pid());
    } else if (frame instanceof AgentFrame.Exited exited) {
      out.putByte(3).putInt(exited.shard());
      return out.putLong(exited.incarnation()).putEnum(exited.error());
    } else if (frame instanceof AgentFrame.ImageChecked checked) {
      return out.putByte(4).putLong(checked.checkNumber()).putEnum(checked.error());
    }
    return out.putByte(5).put(((AgentFrame.ReplaceDirectory) frame).endpoint());
  }

  public static AgentRequest readRequest(Decoder in) {
    return switch (Decoder.checkRange("requestType", in.getByte(), 4)) {
      case 0 ->
          new AgentRequest.Start(
              new ReplicaLaunch(
                  in.getInt(),
                  in.getCounter(),
                  ReplicaEndpoint.readIndex(in),
                  in.getBoolean(),
                  in.getBoolean(),
                  Digest.readFrom(in)),
              in.getLong());
      case 1 -> new AgentRequest.Watch(ReplicaEndpoint.readFrom(in));
      case 2 -> new AgentRequest.Kill(ReplicaEndpoint.readFrom(in));
      case 3 -> new AgentRequest.Erase(ReplicaEndpoint.readFrom(in));
      default -> new AgentRequest.CheckImage(in.getCounter(), Digest.readFrom(in));
    };
  }
}
