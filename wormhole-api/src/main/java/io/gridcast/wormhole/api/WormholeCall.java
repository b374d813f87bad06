package io.gridcast.wormhole.api;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import java.nio.charset.StandardCharsets;

/**
 * Everything that a replica can tell its wormhole. No call names its sender: the socket determines
 * the shard, slot and incarnation. On the socket, each is padded with zeros to {@link
 * #FRAME_BYTES}.
 */
public sealed interface WormholeCall extends Encodable {
  int VERSION = 3;
  int FRAME_BYTES = 64;

  /**
   * The first call of an incarnation: asks for a view that names it as a joiner. It is malformed
   * unless {@code key} is that of its {@link IncarnationKey}.
   */
  record Hello(VerificationKey key, long settings) implements WormholeCall {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(0).putByte(VERSION).put(key).putLong(settings);
    }
  }

  /**
   * States that the batch is valid and synced. The wormhole repeats it until it commits, or until a
   * view or a committed checkpoint voids it. A digest commits at most once between two voids.
   *
   * @param checkpointIndex the index of the last committed checkpoint
   */
  record Vote(long viewNumber, long checkpointIndex, Digest digest) implements WormholeCall {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(1).putLong(viewNumber).putLong(checkpointIndex).put(digest);
    }
  }

  /** States that the checkpoint is synced. It counts for as long as the voter is a member. */
  record CheckpointVote(Checkpoint checkpoint) implements WormholeCall {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(2).put(checkpoint);
    }
  }

  /**
   * States that every batch and committed checkpoint through {@code index} is synced. A joiner
   * sends it once it has passed the view that names it, and again after the view that removes its
   * predecessor.
   */
  record Synced(long index) implements WormholeCall {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(3).putLong(index);
    }
  }

  /** Accuses one incarnation, for {@link Budgets#ACCUSATION_NANOS}. */
  record Accusation(int slot, long incarnation, AccusationReason reason) implements WormholeCall {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(4).putByte(slot).putLong(incarnation).putEnum(reason);
    }
  }

  /** Asks for a {@link ViewCertificate}. */
  record CertificateRequest(Digest nonceRoot) implements WormholeCall {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(5).put(nonceRoot);
    }
  }

  /** Untrusted, for the operator's status: the digest of all that was applied through an index. */
  record AppliedReport(long index, Digest historyDigest) implements WormholeCall {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(6).putLong(index).put(historyDigest);
    }
  }

  /** Untrusted, for the operator's status: the value of one counter, opaque to the wormhole. */
  record CounterReport(int counter, long value) implements WormholeCall {
    public static final int MAX_COUNTERS = 32;

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(7).putInt(counter).putLong(value);
    }
  }

  /**
   * Untrusted, for the operator's status and the admission of transfers. A replica sends one at
   * least every second.
   */
  record Heartbeat(boolean blocked, long stateBytes) implements WormholeCall {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(8).putBoolean(blocked).putLong(stateBytes);
    }
  }

  /**
   * Untrusted, for the operator's status: the replica's state contradicts a committed checkpoint if
   * {@code diverged}, and otherwise an application call has failed.
   */
  record FailureReport(boolean diverged, String location) implements WormholeCall {
    public static final int MAX_LOCATION_BYTES = FRAME_BYTES - 2 - Integer.BYTES;

    public FailureReport {
      location = location.replaceAll("[^a-z0-9=. -]", "?");
    }

    private static FailureReport readFields(Decoder decoder) {
      boolean diverged = decoder.getBoolean();
      String text = new String(decoder.getBytes(MAX_LOCATION_BYTES), StandardCharsets.US_ASCII);
      FailureReport report = new FailureReport(diverged, text);
      if (!report.location.equals(text)) {
        throw new MalformedDataException("location=" + report.location + " has invalid characters");
      }
      return report;
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder
          .putByte(9)
          .putBoolean(diverged)
          .putBytes(location.getBytes(StandardCharsets.US_ASCII));
    }
  }

  /**
   * States that the replica has verified the log before {@code index}, and that neither its
   * directories nor its peers supply that entry. A missing checkpoint has its own index, and 0
   * withdraws the statement. Only an operator's order acts on it, and only if all replicas agree.
   */
  record MissingData(long index) implements WormholeCall {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(13).putLong(index);
    }
  }

  /**
   * As a call, it replaces the member's vote for the placement with which a new cell begins. The
   * first that a quorum of any one shard votes for holds for all shards, and is sent to each
   * incarnation as a notice. Both fields are opaque to the wormhole.
   */
  record FirstPlacement(long version, Digest movesDigest) implements WormholeCall, WormholeNotice {
    static final int TYPE = 20;

    static FirstPlacement readFields(Decoder decoder) {
      return new FirstPlacement(decoder.getCounter(), Digest.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(TYPE).putLong(version).put(movesDigest);
    }
  }

  default byte[] encodeFrame() {
    return new Encoder(FRAME_BYTES).put(this).toPaddedBytes();
  }

  static WormholeCall readFrom(Decoder decoder) {
    int type = decoder.getByte();
    return switch (type) {
      case 0 -> {
        decoder.expectVersion("wormhole interface", VERSION);
        yield new Hello(VerificationKey.readFrom(decoder), decoder.getLong());
      }
      case 1 -> new Vote(decoder.getCounter(), decoder.getCounter(), Digest.readFrom(decoder));

      case 2 -> new CheckpointVote(Checkpoint.readFrom(decoder));
      case 3 -> new Synced(decoder.getCounter());
      case 4 ->
          new Accusation(
              Thresholds.readSlot(decoder),
              decoder.getCounter(),
              decoder.getEnum(AccusationReason.values()));
      case 5 -> new CertificateRequest(Digest.readFrom(decoder));
      case 6 -> new AppliedReport(decoder.getCounter(), Digest.readFrom(decoder));
      case 7 ->
          new CounterReport(
              decoder.getBoundedInt("counter", CounterReport.MAX_COUNTERS - 1), decoder.getLong());
      case 8 -> new Heartbeat(decoder.getBoolean(), decoder.getCounter());
      case 9 -> FailureReport.readFields(decoder);

      case 13 -> new MissingData(decoder.getCounter());
      case FirstPlacement.TYPE -> FirstPlacement.readFields(decoder);
      default -> throw new MalformedDataException("unknown call type=" + type);
    };
  }
}
