package io.gridcast.replica.process;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.RosterUpdate;
import java.util.List;

/** A file of roster updates, as a host and its replicas exchange them. */
public final class RosterFile {
  private static final int VERSION = 1;

  private RosterFile() {}

  /** Returns the name of a group's file in a configuration directory. */
  public static String getFileName(int group) {
    return "group-" + group + ".roster";
  }

  public static byte[] encodeUpdates(List<RosterUpdate> updates) {
    return new Encoder(1024).putByte(VERSION).putList(updates).toBytes();
  }

  /** Returns the updates in the content of a file, without checking their signatures. */
  public static List<RosterUpdate> decodeUpdates(byte[] content) {
    return Decoder.decode(
        content,
        decoder -> {
          decoder.expectVersion("roster file", VERSION);
          return decoder.getList(Integer.MAX_VALUE, RosterUpdate::readFrom);
        });
  }
}
