package io.gridcast.protocol.transfer;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.List;

/**
 * Describes a group's state at a committed checkpoint. It is the body of an {@code ADOPT} record.
 *
 * @param root the digest of the group's manifest
 * @param lastIndex the checkpoint's index, as a group index
 * @param timestampMicros an agreed time after that checkpoint
 * @param forks the group's forks up to the checkpoint, in group indexes
 * @param authorityKey the key under which the generations in its roster were issued
 */
public record GroupSnapshot(
    int group,
    Digest root,
    long lastIndex,
    long timestampMicros,
    HistoryId historyId,
    List<Fork> forks,
    VerificationKey authorityKey,
    StateSummary summary)
    implements Encodable {
  /** Leaves room for adding offsets. */
  private static final long MAX_INDEX = Long.MAX_VALUE / 2;

  public static GroupSnapshot readFrom(Decoder decoder) {
    GroupSnapshot snapshot =
        new GroupSnapshot(
            decoder.getBoundedInt("group", Integer.MAX_VALUE),
            Digest.readFrom(decoder),
            decoder.getCounter(),
            decoder.getCounter(),
            HistoryId.readFrom(decoder),
            decoder.getList(Fork.MAX_COUNT, Fork::readFrom),
            VerificationKey.readFrom(decoder),
            StateSummary.readFrom(decoder));
    if (snapshot.lastIndex > MAX_INDEX) {
      throw new MalformedDataException("lastIndex=" + snapshot.lastIndex + " exceeds " + MAX_INDEX);
    }
    return snapshot;
  }

  public GroupSnapshot withApplication(Digest application) {
    return new GroupSnapshot(
        group,
        root,
        lastIndex,
        timestampMicros,
        historyId,
        forks,
        authorityKey,
        new StateSummary(summary.stateVersion(), application, summary.applicationBytes()));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putInt(group).put(root).putLong(lastIndex).putLong(timestampMicros);
    encoder.put(historyId).putList(forks).put(authorityKey).put(summary);
  }
}
