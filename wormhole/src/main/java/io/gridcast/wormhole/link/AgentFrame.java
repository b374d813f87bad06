package io.gridcast.wormhole.link;

import io.gridcast.base.Decoder;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.config.ReplicaEndpoint;

/**
 * What a host's agent tells its wormhole. The agent is not trusted, so a frame has a fixed size,
 * and no slot, host, time or text.
 */
public sealed interface AgentFrame {
  int VERSION = 1;
  int FRAME_BYTES = 64;

  /** The first frame. {@code cellId} is that of the marker on the replicas' disk. */
  record Hello(int version, CellId cellId) implements AgentFrame {}

  /**
   * Repeated for each shard.
   *
   * @param directoryMask has the bit of each endpoint that has a directory
   * @param freeBytes the space on the replicas' file system that they can use
   * @param bytesPerSecond the rate at which the host can receive and store state, or 0
   */
  record Report(int shard, int directoryMask, long freeBytes, long bytesPerSecond)
      implements AgentFrame {}

  /** Names an incarnation's process, which only the status shows. */
  record Running(int shard, long incarnation, long pid) implements AgentFrame {}

  /** The process has ended, or was not started. A current {@link Report} precedes it. */
  record Exited(int shard, long incarnation, ImageError error) implements AgentFrame {}

  /** Answers {@link AgentRequest.CheckImage}. */
  record ImageChecked(long checkNumber, ImageError error) implements AgentFrame {}

  /**
   * Asks for a rebuild that discards the directory, also if that belongs to the joiner of an
   * earlier one. It waits until it is safe.
   */
  record ReplaceDirectory(ReplicaEndpoint endpoint) implements AgentFrame {}

  static AgentFrame readFrom(Decoder in) {
    return switch (Decoder.checkRange("frameType", in.getByte(), 5)) {
      case 0 -> new Hello(in.getInt(), CellId.readFrom(in));
      case 1 ->
          new Report(
              in.getInt(),
              Decoder.checkRange("directoryMask", in.getByte(), (1 << Member.ENDPOINT_COUNT) - 1),
              in.getCounter(),
              in.getCounter());
      case 2 -> new Running(in.getInt(), in.getCounter(), in.getCounter());
      case 3 -> new Exited(in.getInt(), in.getCounter(), in.getEnum(ImageError.values()));
      case 4 -> new ImageChecked(in.getCounter(), in.getEnum(ImageError.values()));
      default -> new ReplaceDirectory(ReplicaEndpoint.readFrom(in));
    };
  }
}
