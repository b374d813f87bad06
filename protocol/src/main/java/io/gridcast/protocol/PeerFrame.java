package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.wormhole.api.Thresholds;

/** A frame between two replicas of a group. State transfer has its own links and frames. */
public sealed interface PeerFrame extends Encodable {
  int HELLO_TYPE = 16;

  /**
   * The first frame, from the higher slot, which dials. Its TLS key must be that of {@code slot}.
   */
  record Hello(int slot) implements PeerFrame {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(HELLO_TYPE).putByte(Limits.PROTOCOL_VERSION).putByte(slot);
    }
  }

  /** An encoded {@link Batch} that names the sender as its proposer. */
  record Proposal(byte[] batch) implements PeerFrame {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(17).putBytes(batch);
    }
  }

  /**
   * Asks for a committed batch. A replica that is too busy to look for it sends nothing.
   *
   * @param isRetry whether a replica that lacks the batch must say so
   */
  record Fetch(Digest digest, boolean isRetry) implements PeerFrame {
    public Fetch(Digest digest) {
      this(digest, false);
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(18).put(digest).putBoolean(isRetry);
    }
  }

  /** Answers a {@link Fetch}. */
  record Fetched(Digest digest, byte[] batch) implements PeerFrame {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(19).put(digest).putBytes(batch);
    }
  }

  /** Answers a repeated {@link Fetch} of a batch that the sender has released, or has never had. */
  record NotStored(Digest digest) implements PeerFrame {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(32).put(digest);
    }
  }

  /**
   * Measures a peer's responsiveness. {@code token} is unpredictable, so it cannot be answered
   * early.
   */
  record Ping(long token) implements PeerFrame {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(20).putLong(token);
    }
  }

  /** Answers a {@link Ping}. */
  record Pong(long token) implements PeerFrame {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(21).putLong(token);
    }
  }

  /** A placement that the sender knows, and that the shard has not committed. */
  record PlacementOffer(Placement placement) implements PeerFrame {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(31).put(placement);
    }
  }

  static PeerFrame readFrom(Decoder decoder) {
    int type = decoder.getByte();
    return switch (type) {
      case HELLO_TYPE -> {
        decoder.expectVersion("protocol", Limits.PROTOCOL_VERSION);
        yield new Hello(Thresholds.readSlot(decoder));
      }
      case 17 -> new Proposal(decoder.getBytes(Limits.MAX_BATCH_BYTES));
      case 18 -> new Fetch(Digest.readFrom(decoder), decoder.getBoolean());
      case 19 -> new Fetched(Digest.readFrom(decoder), decoder.getBytes(Limits.MAX_BATCH_BYTES));
      case 20 -> new Ping(decoder.getLong());
      case 21 -> new Pong(decoder.getLong());
      case 31 -> new PlacementOffer(Placement.readFrom(decoder));
      case 32 -> new NotStored(Digest.readFrom(decoder));
      default -> throw new MalformedDataException("unknown peer frame type=" + type);
    };
  }
}
