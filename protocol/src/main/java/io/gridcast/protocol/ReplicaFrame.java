package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.ViewCertificate;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A frame from a replica to a client. The link's TLS key names the incarnation that sent it, and
 * the client counts it only while that key is a member's in its leased view.
 */
public sealed interface ReplicaFrame extends Encodable {
  /** What became of a request. */
  enum Status {
    /**
     * There is one outcome for each operation, or none in a retry's reply if the client's newer
     * replies have displaced them.
     */
    APPLIED,
    /** It expired before it could apply. It consumed its sequence number and did nothing else. */
    EXPIRED,
    /** Its credential is revoked. */
    REVOKED,
    /**
     * Its session is unknown and not above its generation's floor, so it will never apply. The one
     * outcome holds two longs: the floor, and the last log position that any evicted session used.
     * If the request was first sent after that position, it has never applied.
     */
    SESSION_EVICTED;

    private static final Status[] VALUES = values();
  }

  /**
   * The answer to a request. Correct replicas encode it to equal bytes, also for a retry. A refusal
   * (REVOKED or SESSION_EVICTED) is not ordered, so its index and timestamp are 0.
   *
   * @param requestId see {@link SignedRequest#getId}
   * @param earlierParts the operations that applied before {@code logIndex}, if rounds have split
   *     the request
   */
  record Reply(
      long requestId,
      long logIndex,
      long timestampMicros,
      Status status,
      List<Outcome> outcomes,
      List<ReplyPart> earlierParts)
      implements ReplicaFrame {
    /** Set in the status byte if {@code earlierParts} follows the outcomes. */
    private static final int SPLIT_FLAG = 0x40;

    public Reply(
        long requestId,
        long logIndex,
        long timestampMicros,
        Status status,
        List<Outcome> outcomes) {
      this(requestId, logIndex, timestampMicros, status, outcomes, List.of());
    }

    /** Returns the part of the operation, or null if that applied at {@code logIndex}. */
    public @Nullable ReplyPart findEarlierPart(int operationIndex) {
      for (int index = 0; index < earlierParts.size(); index++) {
        if (operationIndex < earlierParts.get(index).endIndex()) {
          return earlierParts.get(index);
        }
      }
      return null;
    }

    private static Reply readBody(Decoder decoder) {
      long requestId = decoder.getLong();
      long logIndex = Varint.readCounter(decoder);
      long timestampMicros = decoder.getCounter();
      int statusByte = decoder.getByte();
      int ordinal = statusByte & ~SPLIT_FLAG;
      if (ordinal < 0 || ordinal >= Status.VALUES.length) {
        throw new MalformedDataException("unknown reply status=" + statusByte);
      }
      int maxCount = Limits.MAX_OPERATIONS_PER_REQUEST;
      return new Reply(
          requestId,
          logIndex,
          timestampMicros,
          Status.VALUES[ordinal],
          Varint.readList(decoder, maxCount, Outcome::readFrom),
          ordinal == statusByte ? List.of() : readParts(decoder));
    }

    private static List<ReplyPart> readParts(Decoder decoder) {
      List<ReplyPart> parts =
          Varint.readList(decoder, Limits.MAX_OPERATIONS_PER_REQUEST, ReplyPart::readFrom);
      if (parts.isEmpty()) {
        throw new MalformedDataException("a split reply has partCount=0");
      }
      return parts;
    }

    /**
     * Returns whether {@code frame} is a reply whose request fails {@code isAwaited}, without
     * decoding it.
     */
    public static boolean isSuperfluous(byte[] frame, LongPredicate isAwaited) {
      Decoder decoder = new Decoder(frame);
      return frame.length > Long.BYTES
          && decoder.getByte() == 0
          && !isAwaited.test(decoder.getLong());
    }

    public Reply withoutOutcomes() {
      return new Reply(requestId, logIndex, timestampMicros, status, List.of());
    }

    @Override
    public void writeTo(Encoder encoder) {
      Varint.write(encoder.putByte(0).putLong(requestId), logIndex)
          .putLong(timestampMicros)
          .putByte(status.ordinal() | (earlierParts.isEmpty() ? 0 : SPLIT_FLAG));
      Varint.writeList(encoder, outcomes);
      if (!earlierParts.isEmpty()) {
        Varint.writeList(encoder, earlierParts);
      }
    }
  }

  /** A certificate whose root covers {@code nonce}; see {@link NonceTree#computeRoot}. */
  record LeaseGrant(ViewCertificate certificate, Digest nonce, List<Digest> proof)
      implements ReplicaFrame {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(1).put(certificate).put(nonce).putList(proof);
    }
  }

  /** A {@link LeaseGrant} without what it shares with the link's previous one. */
  record CompactGrant(
      long logIndex, long timestampMicros, byte[] signature, Digest nonce, List<Digest> proof)
      implements ReplicaFrame {
    /** Returns null unless {@link #expand} restores {@code grant} from {@code previous}. */
    public static @Nullable CompactGrant compress(
        LeaseGrant grant, @Nullable ViewCertificate previous) {
      ViewCertificate next = grant.certificate();
      boolean isRepeated =
          previous != null
              && previous.view().equals(next.view())
              && previous.epochMicros() == next.epochMicros()
              && previous.forks().equals(next.forks())
              && previous.signerHost() == next.signerHost();
      return isRepeated
          ? new CompactGrant(
              next.logIndex(),
              next.timestampMicros(),
              next.signature(),
              grant.nonce(),
              grant.proof())
          : null;
    }

    public LeaseGrant expand(ViewCertificate previous) {
      return new LeaseGrant(
          new ViewCertificate(
              previous.historyId(),
              previous.shard(),
              previous.view(),
              logIndex,
              timestampMicros,
              previous.epochMicros(),
              previous.forks(),
              NonceTree.computeRoot(nonce, proof),
              previous.signerHost(),
              signature),
          nonce,
          proof);
    }

    @Override
    public void writeTo(Encoder encoder) {
      Varint.write(encoder.putByte(12), logIndex).putLong(timestampMicros);
      encoder.putFixedBytes(signature).put(nonce).putList(proof);
    }
  }

  /** A newer view, which inherits the client's lease. */
  record ViewUpdate(ViewCertificate certificate) implements ReplicaFrame {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(2).put(certificate);
    }
  }

  /** The next event of a subscription. */
  record Delivery(StreamId stream, Event event) implements ReplicaFrame {
    private static final int TYPE = 3;

    /** Returns the event's sequence number in a frame of a {@link Page}, or -1 if it has none. */
    public static long peekSequence(byte[] frame) {
      return frame[0] == TYPE ? ByteBuffer.wrap(frame).getLong(2) : -1;
    }

    @Override
    public byte[] encode() {
      return new Encoder(2 + event.getEncodedSize()).put(this).toBytes();
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(TYPE).putEnum(stream).put(event);
    }
  }

  /**
   * Consecutive frames of one subscription, each an encoded {@link Delivery}, {@link
   * DeliveryDigest} or {@link Skip}. They count singly, so correct replicas may divide a stream
   * differently.
   */
  record Page(StreamId stream, List<byte[]> frames) implements ReplicaFrame {
    private static final int TYPE = 21;
    private static final int COUNT_OFFSET = 2;

    /** Returns the number of frames that {@code frame} claims to hold, or 1 if it is no page. */
    public static int countFrames(byte[] frame) {
      return frame.length >= COUNT_OFFSET + Integer.BYTES && frame[0] == TYPE
          ? Math.max(
              1, Math.min(Limits.SUBSCRIPTION_WINDOW, ByteBuffer.wrap(frame).getInt(COUNT_OFFSET)))
          : 1;
    }

    @Override
    public byte[] encode() {
      int byteCount = COUNT_OFFSET + Integer.BYTES;
      for (byte[] frame : frames) {
        byteCount += 3 + frame.length;
      }
      return new Encoder(byteCount).put(this).toBytes();
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(TYPE).putEnum(stream).putInt(frames.size());
      frames.forEach(frame -> Varint.write(encoder, frame.length).putFixedBytes(frame));
    }

    private static Page readBody(Decoder decoder) {
      StreamId stream = decoder.getEnum(StreamId.values());
      return new Page(
          stream, decoder.getList(Limits.SUBSCRIPTION_WINDOW, in -> readFrame(in, stream)));
    }

    private static byte[] readFrame(Decoder decoder, StreamId stream) {
      byte[] frame =
          decoder.getFixedBytes(
              Varint.readInt(decoder, "frameBytes", PageMode.MAX_EVENT_BYTES - 1));
      int type = frame.length < 2 + Long.BYTES || frame[1] != stream.ordinal() ? -1 : frame[0];
      if (type != Delivery.TYPE && type != DeliveryDigest.TYPE && type != Skip.TYPE) {
        throw new MalformedDataException("a page of stream=" + stream + " holds a foreign frame");
      }
      return frame;
    }
  }

  /** The stream has dropped the events from {@code firstMissing} to {@code nextSequence - 1}. */
  record Gap(StreamId stream, long firstMissing, long nextSequence) implements ReplicaFrame {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(4).putEnum(stream).putLong(firstMissing).putLong(nextSequence);
    }
  }

  /**
   * The filter with {@code filterId} excludes the events from {@code firstSkipped} to {@code
   * nextSequence - 1}. Correct replicas may divide a run of such events differently.
   */
  record Skip(StreamId stream, long filterId, long firstSkipped, long nextSequence)
      implements ReplicaFrame {
    private static final int TYPE = 20;

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(TYPE).putEnum(stream).putLong(filterId);
      Varint.write(Varint.write(encoder, firstSkipped), nextSequence);
    }
  }

  /** The client may not subscribe to the stream. */
  record SubscriptionDenied(StreamId stream) implements ReplicaFrame {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(5).putEnum(stream);
    }
  }

  /** Stands for a {@link Reply} that reaches the link's {@link ClientFrame.DigestThreshold}. */
  record ReplyDigest(long requestId, Fingerprint fingerprint) implements ReplicaFrame {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(6).putLong(requestId).put(fingerprint);
    }
  }

  /**
   * Stands for a {@link Delivery}, by the link's {@link ClientFrame.DigestThreshold} or its {@link
   * PageMode}.
   */
  record DeliveryDigest(StreamId stream, long sequence, Fingerprint fingerprint)
      implements ReplicaFrame {
    private static final int TYPE = 7;

    @Override
    public void writeTo(Encoder encoder) {
      Varint.write(encoder.putByte(TYPE).putEnum(stream), sequence).put(fingerprint);
    }
  }

  /**
   * Stands for a {@link ViewUpdate} that reaches the link's {@link ClientFrame.DigestThreshold}.
   */
  record ViewNotice(long viewNumber) implements ReplicaFrame {
    @Override
    public void writeTo(Encoder encoder) {
      Varint.write(encoder.putByte(8), viewNumber);
    }
  }

  /**
   * A member's report of its own delay. It is no part of the compared reply, which it precedes.
   *
   * @param requestId 0 if no reply follows
   * @param intervalMillis the time that the member asks for between ordinary requests
   * @param holdMicros the time from the request's arrival to this frame
   */
  record Feedback(long requestId, int intervalMillis, long holdMicros) implements ReplicaFrame {
    public static final int MAX_INTERVAL_MILLIS = 1000;
    public static final int MAX_HOLD_MICROS = 60_000_000;

    /** A member repeats an unchanged interval with a reply after half of this time. */
    public static final long VALIDITY_NANOS = 2_000_000_000L;

    private static final int TYPE = 14;

    @Override
    public void writeTo(Encoder encoder) {
      Varint.write(
          Varint.write(encoder.putByte(TYPE).putLong(requestId), intervalMillis), holdMicros);
    }

    private static Feedback readBody(Decoder decoder) {
      return new Feedback(
          decoder.getLong(),
          Varint.readInt(decoder, "intervalMillis", MAX_INTERVAL_MILLIS),
          Varint.readInt(decoder, "holdMicros", MAX_HOLD_MICROS));
    }
  }

  /**
   * Says that the member has fallen behind the log, or has caught up. In between it answers only
   * the requests that it gets on this link, and the client omits it while a quorum remains.
   */
  record LagNotice(boolean isLagging) implements ReplicaFrame {
    private static final int TYPE = 15;

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(TYPE).putBoolean(isLagging);
    }
  }

  /** Answers a {@link ClientFrame.Ping}. */
  record Pong(long requestId) implements ReplicaFrame {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(13).putLong(requestId);
    }
  }

  /** Answers a hello that names an older version. A replica that lacks the group sends no more. */
  record PlacementUpdate(Placement placement) implements ReplicaFrame {
    private static final int TYPE = 9;

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(TYPE).put(placement);
    }
  }

  /**
   * Relates the positions in the link's replies and events to those of certificates. A member sends
   * it once on each link, and closes the link if it changes.
   *
   * @param branchId the shard's branch, which has every entry that the link's frames depend on
   */
  record OriginNotice(long branchId, GroupOrigin origin) implements ReplicaFrame {
    private static final int TYPE = 10;

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(TYPE).putLong(branchId).put(origin);
    }
  }

  /** The request is neither pending at this replica nor ordered, so its client must resend it. */
  record Dropped(long requestId) implements ReplicaFrame {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(11).putLong(requestId);
    }
  }

  /** Answers a hello of another protocol version. Its encoding is the same in all versions. */
  record VersionNotice(int protocolVersion) implements ReplicaFrame {
    private static final int TYPE = 127;

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(TYPE).putByte(protocolVersion);
    }
  }

  /**
   * What a member knows of the group's progress. See {@link ClientFrame.WatchProgress}.
   *
   * @param stallMillis for how long the group has been unable to commit and apply a message
   * @param commitMicros an agreed time at which it was able to, or 0
   */
  record Progress(int stallMillis, long commitMicros) implements ReplicaFrame {
    public static final int MAX_STALL_MILLIS = 10_000;
    private static final int TYPE = 26;

    @Override
    public void writeTo(Encoder encoder) {
      Varint.write(encoder.putByte(TYPE), stallMillis).putLong(commitMicros);
    }
  }

  /** Returns whether {@code frame} is one of those that answer a hello. */
  static boolean isGreeting(byte[] frame) {
    int type = frame.length > 0 ? frame[0] : -1;
    return type == PlacementUpdate.TYPE || type == OriginNotice.TYPE || type == VersionNotice.TYPE;
  }

  static ReplicaFrame readFrom(Decoder decoder) {
    int type = decoder.getByte();
    return switch (type) {
      case 0 -> Reply.readBody(decoder);
      case 1 ->
          new LeaseGrant(
              ViewCertificate.readFrom(decoder),
              Digest.readFrom(decoder),
              decoder.getList(NonceTree.MAX_DEPTH, Digest::readFrom));
      case 2 -> new ViewUpdate(ViewCertificate.readFrom(decoder));
      case Page.TYPE -> Page.readBody(decoder);
      case Delivery.TYPE ->
          new Delivery(decoder.getEnum(StreamId.values()), Event.readFrom(decoder));
      case 4 ->
          new Gap(decoder.getEnum(StreamId.values()), decoder.getCounter(), decoder.getCounter());
      case Skip.TYPE ->
          new Skip(
              decoder.getEnum(StreamId.values()),
              decoder.getLong(),
              Varint.readCounter(decoder),
              Varint.readCounter(decoder));
      case 5 -> new SubscriptionDenied(decoder.getEnum(StreamId.values()));
      case 6 -> new ReplyDigest(decoder.getLong(), Fingerprint.readFrom(decoder));
      case DeliveryDigest.TYPE ->
          new DeliveryDigest(
              decoder.getEnum(StreamId.values()),
              Varint.readCounter(decoder),
              Fingerprint.readFrom(decoder));
      case 8 -> new ViewNotice(Varint.readCounter(decoder));
      case PlacementUpdate.TYPE -> new PlacementUpdate(Placement.readFrom(decoder));
      case OriginNotice.TYPE ->
          new OriginNotice(decoder.getCounter(), GroupOrigin.readFrom(decoder));
      case 11 -> new Dropped(decoder.getLong());
      case 12 ->
          new CompactGrant(
              Varint.readCounter(decoder),
              decoder.getCounter(),
              decoder.getFixedBytes(Signer.SIGNATURE_BYTES),
              Digest.readFrom(decoder),
              decoder.getList(NonceTree.MAX_DEPTH, Digest::readFrom));
      case 13 -> new Pong(decoder.getLong());
      case Feedback.TYPE -> Feedback.readBody(decoder);
      case LagNotice.TYPE -> new LagNotice(decoder.getBoolean());
      case VersionNotice.TYPE -> new VersionNotice(decoder.getByte());
      case Progress.TYPE ->
          new Progress(
              Varint.readInt(decoder, "stallMillis", Progress.MAX_STALL_MILLIS),
              decoder.getCounter());
      default -> throw new MalformedDataException("unknown replica frame type=" + type);
    };
  }
}
