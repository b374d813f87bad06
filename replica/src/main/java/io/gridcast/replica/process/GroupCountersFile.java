package io.gridcast.replica.process;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Placement;
import io.gridcast.replica.GroupCounters;
import java.util.List;

/** The file in a replica's directory from which its host reads the counters of each group. */
public final class GroupCountersFile {
  public static final String FILE_NAME = "groups.counters";

  /** Holds the counters of {@code Placement.MAX_GROUPS} groups. */
  public static final int MAX_FILE_BYTES = 64 * 1024;

  private static final int VERSION = 2;

  private GroupCountersFile() {}

  public static byte[] encodeCounters(List<GroupCounters> counters) {
    return new Encoder(1024).putByte(VERSION).putList(counters).toBytes();
  }

  /** Throws {@link MalformedDataException} for any other content. */
  public static List<GroupCounters> decodeCounters(byte[] content) {
    return Decoder.decode(
        content,
        decoder -> {
          decoder.expectVersion("counters file", VERSION);
          return decoder.getList(Placement.MAX_GROUPS, GroupCounters::readFrom);
        });
  }
}
