package io.gridcast.wormhole.api;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;

/**
 * Everything that a wormhole tells its replica. On the socket, each follows its length as an int.
 */
public sealed interface WormholeNotice extends Encodable
    permits WormholeNotice.Welcome,
        WormholeNotice.BranchBegun,
        WormholeNotice.Certificate,
        WormholeCall.FirstPlacement,
        LogEntry {
  /**
   * The first notice. Every entry after {@code checkpoint} follows, in order. A replica that falls
   * behind the entries that the wormhole retains is restarted. If an operator has selected an older
   * checkpoint whose entries are discarded, those after the last checkpoint follow, for their
   * views.
   *
   * @param view the view that first names this incarnation, as a joiner
   * @param viewIndex the log position of that view
   * @param checkpoint the last checkpoint committed before that view
   * @param application the application version for the entry after {@code checkpoint}
   */
  record Welcome(
      HistoryId historyId, View view, long viewIndex, Checkpoint checkpoint, Digest application)
      implements WormholeNotice {
    @Override
    public void writeTo(Encoder encoder) {
      encoder
          .putByte(0)
          .put(historyId)
          .put(view)
          .putLong(viewIndex)
          .put(checkpoint)
          .put(application);
    }
  }

  /**
   * Names the shard's branch, unless that is still the first. It follows the welcome, and precedes
   * every entry that only this branch has.
   */
  record BranchBegun(long branchId) implements WormholeNotice {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(12).putLong(branchId);
    }
  }

  /** Answers a {@link WormholeCall.CertificateRequest}. */
  record Certificate(ViewCertificate certificate) implements WormholeNotice {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(1).put(certificate);
    }
  }

  static WormholeNotice readFrom(Decoder decoder) {
    int type = decoder.getByte();
    return switch (type) {
      case 0 ->
          new Welcome(
              HistoryId.readFrom(decoder),
              View.readFrom(decoder),
              decoder.getCounter(),
              Checkpoint.readFrom(decoder),
              Digest.readFrom(decoder));
      case 1 -> new Certificate(ViewCertificate.readFrom(decoder));
      case 2 ->
          new LogEntry.BatchCommitted(
              decoder.getCounter(), decoder.getCounter(), Digest.readFrom(decoder));

      case 3 ->
          new LogEntry.ViewCommitted(
              decoder.getCounter(),
              decoder.getCounter(),
              decoder.getCounter(),
              View.readFrom(decoder),
              decoder.getLong(),
              decoder.getCounter());
      case 4 ->
          new LogEntry.CheckpointCommitted(
              decoder.getCounter(), decoder.getCounter(), Checkpoint.readFrom(decoder));

      case 6 ->
          new LogEntry.ApplicationActivated(
              decoder.getCounter(), decoder.getCounter(), Digest.readFrom(decoder));

      case WormholeCall.FirstPlacement.TYPE -> WormholeCall.FirstPlacement.readFields(decoder);
      case 12 -> new BranchBegun(decoder.getCounter());
      default -> throw new MalformedDataException("unknown notice type=" + type);
    };
  }
}
