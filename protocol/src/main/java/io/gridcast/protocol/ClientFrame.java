package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A frame from a client to a replica. Its types differ from those of {@link PeerFrame}. */
public sealed interface ClientFrame extends Encodable {
  /**
   * The first frame. The credential's key must be the link's TLS key.
   *
   * @param placementVersion that of the client's newest {@link Placement}
   */
  record Hello(Credential credential, long placementVersion) implements ClientFrame {
    public Hello(Credential credential) {
      this(credential, Placement.NO_VERSION);
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(0).putByte(Limits.PROTOCOL_VERSION).put(credential);
      Varint.write(encoder, placementVersion);
    }
  }

  /** A request that needs no {@link OpenSession}, or a retry of it. A joiner ignores it. */
  record Submit(SignedRequest request) implements ClientFrame {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(1).put(request);
    }
  }

  /**
   * Asks for a lease, replacing the link's earlier unanswered nonce.
   *
   * @param urgent true if the client has no lease; a renewal waits up to a second for others
   */
  record LeaseRequest(Digest nonce, boolean urgent) implements ClientFrame {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(2).put(nonce).putBoolean(urgent);
    }
  }

  /**
   * Starts a subscription or moves its window. The replica sends each event from {@code
   * nextSequence} to {@code nextSequence + SUBSCRIPTION_WINDOW - 1} that it has not yet sent under
   * this subscription. A joiner records it and starts once it is a member.
   *
   * @param restart whether to send again what was already sent
   * @param windowBytes the replica also stops once the events from {@code nextSequence} on cost
   *     this much
   * @param filter null keeps the subscription's filter
   */
  record Subscribe(
      StreamId stream,
      long nextSequence,
      boolean restart,
      int windowBytes,
      @Nullable StreamFilter filter,
      PageMode pageMode)
      implements ClientFrame {
    /** The headers of an event's 7 copies or digests, with a share of their packets. */
    private static final int EVENT_OVERHEAD_BYTES = 900;

    public Subscribe(StreamId stream, long nextSequence, boolean restart) {
      this(stream, nextSequence, restart, Integer.MAX_VALUE);
    }

    public Subscribe(StreamId stream, long nextSequence, boolean restart, int windowBytes) {
      this(stream, nextSequence, restart, windowBytes, null, PageMode.NONE);
    }

    /** Returns what {@code event} takes of the window. */
    public static int getCostBytes(Event event) {
      int payloadBytes = event.payload().length;
      int copyCount = payloadBytes < DigestThreshold.MIN_BYTES ? Thresholds.SLOT_COUNT : 1;
      return copyCount * payloadBytes + EVENT_OVERHEAD_BYTES;
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder
          .putByte(3)
          .putEnum(stream)
          .putLong(nextSequence)
          .putBoolean(restart)
          .putInt(windowBytes)
          .putBoolean(filter != null);
      if (filter != null) {
        encoder.put(filter);
      }
      encoder.putEnum(pageMode);
    }
  }

  /** Ends a subscription. */
  record Unsubscribe(StreamId stream) implements ClientFrame {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(4).putEnum(stream);
    }
  }

  /**
   * Names the session of the link's following requests, and of the replies that it gets. Until the
   * next one, the replica answers no retry with a reply that it has already sent.
   */
  record OpenSession(long session, long epochMicros) implements ClientFrame {
    public static final int TYPE = 5;

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(TYPE).putLong(session).putLong(epochMicros);
    }
  }

  /**
   * A {@link Submit} without what {@link Hello} and {@link OpenSession} have said.
   *
   * @param needsProposal whether too few members get it for direct votes
   */
  record CompactSubmit(
      long sequence,
      long expiryMicros,
      boolean urgent,
      boolean needsProposal,
      int inFlightCount,
      List<Operation> operations,
      byte[] signature)
      implements ClientFrame {
    private static final int TYPE = 6;
    private static final int URGENT_FLAG = 1;
    private static final int PROPOSAL_FLAG = 2;
    private static final int COUNT_SHIFT = 2;

    public static CompactSubmit compress(SignedRequest signed, boolean needsProposal) {
      Request request = signed.request();
      return new CompactSubmit(
          request.sequence(),
          request.expiryMicros(),
          request.urgent(),
          needsProposal,
          request.inFlightCount(),
          request.operations(),
          signed.signature());
    }

    /** Rebuilds the request that the client signed. */
    public SignedRequest expand(Credential credential, OpenSession open) {
      SignedRequest signed =
          SignedRequest.attachSignature(
              new Request(
                  credential,
                  open.session(),
                  sequence,
                  expiryMicros,
                  open.epochMicros(),
                  urgent,
                  inFlightCount,
                  operations),
              signature);
      if (signed.body().length > Limits.MAX_REQUEST_BYTES) {
        // Peers could not decode a proposal of it, and would accuse the proposer.
        throw new MalformedDataException(
            "requestBytes=" + signed.body().length + " exceeds " + Limits.MAX_REQUEST_BYTES);
      }
      return signed;
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder
          .putByte(TYPE)
          .putByte(
              (urgent ? URGENT_FLAG : 0)
                  | (needsProposal ? PROPOSAL_FLAG : 0)
                  | inFlightCount << COUNT_SHIFT);
      Varint.write(encoder, sequence).putLong(expiryMicros);
      Varint.writeList(encoder, operations);
      encoder.putFixedBytes(signature);
    }

    private static CompactSubmit readBody(Decoder decoder) {
      int flags =
          Varint.readInt(
              decoder, "flags", URGENT_FLAG | PROPOSAL_FLAG | Limits.SESSION_WINDOW << COUNT_SHIFT);
      return new CompactSubmit(
          Varint.readCounter(decoder),
          decoder.getLong(),
          (flags & URGENT_FLAG) != 0,
          (flags & PROPOSAL_FLAG) != 0,
          flags >> COUNT_SHIFT,
          Request.readOperations(decoder),
          decoder.getFixedBytes(Signer.SIGNATURE_BYTES));
    }
  }

  /**
   * Asks for the reply to a request of the link's session. A replica that has neither the reply nor
   * the request answers {@link ReplicaFrame.Dropped}.
   *
   * @param whole whether to ignore the {@link DigestThreshold}
   */
  record FetchReply(long sequence, long requestId, boolean whole) implements ClientFrame {
    @Override
    public void writeTo(Encoder encoder) {
      Varint.write(encoder.putByte(7), sequence).putLong(requestId).putBoolean(whole);
    }
  }

  /** Has each later reply or event of at least {@code minBytes} sent as its fingerprint. */
  record DigestThreshold(int minBytes) implements ClientFrame {
    /** The threshold of a new link. */
    public static final int NONE = Integer.MAX_VALUE;

    /** The threshold of a thin link. Below it, a digest saves too little of a packet. */
    public static final int MIN_BYTES = 256;

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(8).putInt(minBytes);
    }
  }

  /**
   * Asks for a {@link ReplicaFrame.Pong}, which follows the answers to the link's earlier frames.
   *
   * @param requestsFeedback whether a {@link ReplicaFrame.Feedback} must precede the reply to the
   *     request with {@code requestId}
   */
  record Ping(long requestId, boolean requestsFeedback) implements ClientFrame {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(10).putLong(requestId).putBoolean(requestsFeedback);
    }
  }

  /**
   * The first frame of a link that only exchanges placements. The credential may be of any group.
   * An administrator's second frame may be a {@link Placement}.
   */
  record PlacementQuery(Credential credential) implements ClientFrame {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(15).putByte(Limits.PROTOCOL_VERSION).put(credential);
    }
  }

  /** Returns whether {@code frame} is an urgent {@link CompactSubmit}, without decoding it. */
  static boolean isUrgentRequest(byte[] frame) {
    return frame.length > 1
        && frame[0] == CompactSubmit.TYPE
        && (frame[1] & CompactSubmit.URGENT_FLAG) != 0;
  }

  /** Asks for a {@link ReplicaFrame.Progress} each second, until the link closes. */
  record WatchProgress() implements ClientFrame {
    private static final int TYPE = 26;

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(TYPE);
    }
  }

  /** Has the number of the client's messages that a stall has made late since its last report. */
  record LateReport(int messageCount) implements ClientFrame {
    private static final int TYPE = 29;

    @Override
    public void writeTo(Encoder encoder) {
      Varint.write(encoder.putByte(TYPE), messageCount);
    }
  }

  static ClientFrame readFrom(Decoder decoder) {
    int type = decoder.getByte();
    return switch (type) {
      case 0 -> {
        decoder.expectVersion("protocol", Limits.PROTOCOL_VERSION);
        yield new Hello(Credential.readFrom(decoder), Varint.readCounter(decoder));
      }
      case 1 -> new Submit(SignedRequest.readFrom(decoder));
      case 2 -> new LeaseRequest(Digest.readFrom(decoder), decoder.getBoolean());
      case 3 ->
          new Subscribe(
              decoder.getEnum(StreamId.values()),
              decoder.getCounter(),
              decoder.getBoolean(),
              decoder.getInt(),
              decoder.getBoolean() ? StreamFilter.readFrom(decoder) : null,
              decoder.getEnum(PageMode.values()));
      case 4 -> new Unsubscribe(decoder.getEnum(StreamId.values()));
      case OpenSession.TYPE -> new OpenSession(decoder.getCounter(), decoder.getCounter());
      case CompactSubmit.TYPE -> CompactSubmit.readBody(decoder);
      case 7 ->
          new FetchReply(Varint.readCounter(decoder), decoder.getLong(), decoder.getBoolean());
      case 8 -> new DigestThreshold(decoder.getInt());
      case 10 -> new Ping(decoder.getLong(), decoder.getBoolean());
      case 15 -> {
        decoder.expectVersion("protocol", Limits.PROTOCOL_VERSION);
        yield new PlacementQuery(Credential.readFrom(decoder));
      }
      case WatchProgress.TYPE -> new WatchProgress();
      case LateReport.TYPE ->
          new LateReport(Varint.readInt(decoder, "messageCount", Integer.MAX_VALUE));
      default -> throw new MalformedDataException("unknown client frame type=" + type);
    };
  }
}
