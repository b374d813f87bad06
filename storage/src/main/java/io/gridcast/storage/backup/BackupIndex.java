package io.gridcast.storage.backup;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.transfer.GroupSnapshot;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The content of a backup. Its file ends with its own digest, which through the roots covers every
 * byte of the backup.
 *
 * @param groupCount the number of groups with which the deployment began
 * @param snapshots in ascending order of their groups
 */
public record BackupIndex(int groupCount, List<GroupSnapshot> snapshots) implements Encodable {
  private static final int VERSION = 1;

  public static BackupIndex readFrom(Decoder decoder) {
    decoder.expectVersion("backup", VERSION);
    int groupCount = decoder.getBoundedInt("groupCount", Integer.MAX_VALUE);
    List<GroupSnapshot> snapshots = decoder.getList(Integer.MAX_VALUE, GroupSnapshot::readFrom);
    int previousGroup = -1;
    for (GroupSnapshot snapshot : snapshots) {
      if (snapshot.group() <= previousGroup) {
        throw new MalformedDataException("group=" + snapshot.group() + " is out of order");
      }
      previousGroup = snapshot.group();
    }
    return new BackupIndex(groupCount, snapshots);
  }

  /** Reads the result of {@link #encodeFile}, or throws {@link MalformedDataException}. */
  public static BackupIndex decodeFile(byte[] bytes) {
    Decoder decoder = new Decoder(bytes);
    byte[] content = decoder.getFixedBytes(Math.max(0, bytes.length - Digest.BYTES));
    if (!Digest.readFrom(decoder).equals(Digest.compute(content))) {
      throw new MalformedDataException("its digest does not match");
    }
    return Decoder.decode(content, BackupIndex::readFrom);
  }

  public byte[] encodeFile() {
    return new Encoder(1024).put(this).put(computeDigest()).toBytes();
  }

  public Digest computeDigest() {
    return Digest.compute(encode());
  }

  /** Returns an index in which {@code newer} replace the snapshots of their groups. */
  public BackupIndex withSnapshots(List<GroupSnapshot> newer) {
    Map<Integer, GroupSnapshot> merged = new TreeMap<>();
    Stream.concat(snapshots.stream(), newer.stream())
        .forEach(snapshot -> merged.put(snapshot.group(), snapshot));
    return new BackupIndex(groupCount, List.copyOf(merged.values()));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putByte(VERSION).putInt(groupCount).putList(snapshots);
  }
}
