package io.gridcast.storage.blockfile;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.storage.DiskFile;
import io.gridcast.storage.LsmOptions;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The start of a pack: its own length (4), the version (1), and each member's name and length. The
 * members follow in that order, each at the start of a block. Nothing in it is trusted, since a
 * member is verified like any other file.
 */
record PackIndex(byte[] bytes, List<Entry> entries) {
  static final int MAX_ENTRY_COUNT = 256;
  private static final int MAX_NAME_BYTES = 100;
  private static final int MAX_BYTES = 32 * 1024;
  private static final int VERSION = 1;

  record Entry(String name, long position, int length) {}

  static PackIndex createIndex(Map<String, byte[]> members, LsmOptions options) {
    Encoder body = new Encoder(256).putByte(VERSION).putInt(members.size());
    members.forEach(
        (name, content) ->
            body.putBytes(name.getBytes(StandardCharsets.US_ASCII)).putInt(content.length));
    return decodeIndex(new Encoder(256).putBytes(body.toBytes()).toBytes(), options);
  }

  /** Returns null if {@code file} is no pack, and throws if it is unreadable. */
  static @Nullable PackIndex tryRead(DiskFile file, LsmOptions options) {
    try {
      int bodyBytes = new Decoder(readStart(file, Integer.BYTES)).getBoundedInt("bytes", MAX_BYTES);
      return decodeIndex(readStart(file, Integer.BYTES + bodyBytes), options);
    } catch (MalformedDataException e) {
      return null;
    }
  }

  /** Returns whether the device still holds this index. */
  boolean isStoredIn(DiskFile file) {
    return Arrays.equals(bytes, readStart(file, bytes.length));
  }

  private static byte[] readStart(DiskFile file, int length) {
    byte[] start = new byte[length];
    file.readForRecovery(0, ByteBuffer.wrap(start));
    return start;
  }

  private static PackIndex decodeIndex(byte[] bytes, LsmOptions options) {
    Decoder decoder = new Decoder(bytes);
    decoder.getInt();
    decoder.expectVersion("pack", VERSION);
    List<Entry> entries = new ArrayList<>();
    long endPosition = bytes.length;
    for (int count = decoder.getBoundedInt("memberCount", MAX_ENTRY_COUNT); count > 0; count--) {
      Entry entry =
          new Entry(
              new String(decoder.getBytes(MAX_NAME_BYTES), StandardCharsets.US_ASCII),
              endPosition + Math.floorMod(-endPosition, options.blockBytes()),
              decoder.getBoundedInt("memberBytes", options.pieceBytes()));
      entries.add(entry);
      endPosition = entry.position + entry.length;
    }
    return new PackIndex(bytes, entries);
  }
}
