package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.StreamId;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.execution.stream.Streams;
import io.gridcast.replica.execution.timer.TimerChanges;
import io.gridcast.storage.RowStore;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * All that one call does: its outcome and, if that is a success, its changes. The encoding is
 * canonical, and says nothing of the call's reads, steps or time.
 */
public final class Effects implements Encodable {
  /** Marks a deletion in {@code writes}; compared by identity. */
  static final byte[] DELETED = new byte[0];

  private static final Outcome EMPTY_SUCCESS = new Outcome(true, new byte[0]);

  /**
   * Marks a {@link io.gridcast.base.DeferredCallException}; compared by identity. A worker rejects
   * such a call.
   */
  static final Effects DEFERRED = createRejection("the application deferred the call");

  /** Marks a call that must be repeated after a read; compared by identity. */
  public static final Effects LOADING = createRejection("the call waits for a read");

  /** The limit of a transaction, its topics and the outcome. */
  public static final int MAX_ENCODED_BYTES = BufferedTransaction.MAX_EFFECT_BYTES + (1 << 20);

  // The flags of the encoding.
  private static final int ESSENTIAL_FLAG = 1;
  private static final int KEPT_REJECTION_FLAG = 2;
  private static final int URGENT_FLAG = 4;

  /** An event, before it has a position. */
  public record Emission(StreamKey stream, String topic, byte[] payload, long expiryMicros)
      implements Encodable {
    static Emission readFrom(Decoder decoder) {
      return new Emission(
          StreamKey.readFrom(decoder),
          new String(decoder.getBytes(Transaction.MAX_TOPIC_LENGTH), StandardCharsets.US_ASCII),
          decoder.getBytes(Transaction.MAX_EVENT_BYTES),
          decoder.getLong());
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.put(stream).putBytes(topic.getBytes(StandardCharsets.US_ASCII));
      encoder.putBytes(payload).putLong(expiryMicros);
    }

    /** Returns this event, with an expiry of at most {@code maxMicros} if it has one. */
    Emission limitExpiry(long maxMicros) {
      return expiryMicros == Transaction.NO_EXPIRY || expiryMicros <= maxMicros
          ? this
          : new Emission(stream, topic, payload, maxMicros);
    }

    public void appendTo(Streams streams, Origin origin) {
      Event.Kind kind = stream.id() == StreamId.GROUP ? Event.Kind.UPDATE : Event.Kind.APPLICATION;
      streams.append(stream, origin, kind, topic, payload, expiryMicros);
    }
  }

  public Outcome outcome = EMPTY_SUCCESS;

  /** Whether the call was aborted, which costs a worker. Only a rejection has this flag. */
  public boolean isFaulty;

  /** By the store's key. */
  final TreeMap<byte[], byte[]> writes = new TreeMap<>(Arrays::compareUnsigned);

  public final ArrayList<Emission> emissions = new ArrayList<>();

  /** What the writes add to the state. With it, applying them reads no row. */
  public long growthBytes;

  boolean isEssential;
  boolean isUrgent;

  /**
   * Whether the changes apply although the sender gets a rejection. {@code outcome} is then a
   * success whose value is the reason. See {@link Transaction#keepEffectsOnRejection}.
   */
  boolean isKeptRejection;

  /**
   * Whether they replace a worker's rejection, so that no quota refuses them. It is not encoded.
   */
  boolean isReplacement;

  @Nullable Map<ClientId, Long> creditedBytes;
  byte @Nullable [] streamPayload;
  public @Nullable TimerChanges timerChanges;

  /** Returns the effects of a call that changes nothing. */
  public static Effects createReadOnly(Outcome outcome) {
    Effects effects = new Effects();
    effects.outcome = outcome;
    return effects;
  }

  public static Effects createRejection(@Nullable String reason) {
    return createReadOnly(OperationRunner.createFailure(String.valueOf(reason)));
  }

  public static Outcome decodeOutcome(byte[] encodedEffects) {
    return Outcome.readFrom(new Decoder(encodedEffects));
  }

  void setRejectionReason(@Nullable String reason) {
    outcome = new Outcome(true, createRejection(reason).outcome.value());
    isKeptRejection = true;
  }

  /** Replaces the payloads for the shared streams. In the group stream, the topic is null. */
  public void replaceSharedPayloads(BiFunction<@Nullable String, byte[], byte[]> replacer) {
    if (streamPayload != null) {
      streamPayload = replacer.apply(null, streamPayload);
    }
    emissions.replaceAll(
        emission -> {
          StreamId id = emission.stream.id();
          if (id == StreamId.OUTBOX) {
            return emission;
          }
          byte[] payload =
              replacer.apply(id == StreamId.GROUP ? null : emission.topic, emission.payload);
          return new Emission(emission.stream, emission.topic, payload, emission.expiryMicros);
        });
  }

  public void addCredit(ClientId writer, long byteCount) {
    creditedBytes = creditedBytes == null ? new LinkedHashMap<>() : creditedBytes;
    creditedBytes.merge(writer, byteCount, Long::sum);
  }

  /**
   * Charges {@code sender} for the state's growth, and returns these effects, which must then be
   * applied. Returns a rejection instead, with nothing charged, if the growth does not fit.
   */
  public Effects chargeQuota(StateQuota quota, @Nullable ClientId sender) {
    StateQuota.Reserve reserve = isEssential ? StateQuota.Reserve.LIMITED : StateQuota.Reserve.NONE;
    if (isReplacement) {
      reserve = StateQuota.Reserve.UNLIMITED;
    }
    try {
      if (creditedBytes != null) {
        quota.chargeGrowthWithCredits(sender, growthBytes, reserve, creditedBytes);
      } else {
        quota.chargeGrowth(sender, growthBytes, reserve);
      }
      return this;
    } catch (RejectedMessageException e) {
      return createRejection(e.getMessage());
    }
  }

  public void applyWrites(RowStore store) {
    if (writes.isEmpty()) {
      return;
    }
    for (Map.Entry<byte[], byte[]> write : writes.entrySet()) {
      if (write.getValue() == DELETED) {
        store.delete(write.getKey());
      } else {
        store.put(write.getKey(), write.getValue());
      }
    }
  }

  /** The encoding cannot name a row outside the application's section. */
  public static Effects readFrom(Decoder decoder, Call.Kind kind) {
    Effects effects = createReadOnly(Outcome.readFrom(decoder));
    int resultLength = effects.outcome.value().length;
    if (kind != Call.Kind.QUERY && resultLength > StateMachine.MAX_UPDATE_RESULT_BYTES) {
      throw new MalformedDataException("resultLength=" + resultLength + " exceeds that of " + kind);
    }
    if (decoder.getRemaining() == 0) {
      return effects;
    }
    if (!effects.outcome.succeeded() && decoder.getRemaining() == 1 && decoder.getBoolean()) {
      effects.isFaulty = true;
      return effects;
    }
    if (!kind.canWrite() || !effects.outcome.succeeded()) {
      throw new MalformedDataException("a read-only or rejected " + kind + " has changes");
    }
    for (int count = readCount(decoder); count > 0; count--) {
      effects.writes.put(
          StateKeys.getApplicationKey(decoder.getBytes(StateReader.MAX_KEY_BYTES)),
          decoder.getBoolean() ? decoder.getBytes(StateReader.MAX_VALUE_BYTES) : DELETED);
    }
    for (int count = readCount(decoder); count > 0; count--) {
      effects.emissions.add(Emission.readFrom(decoder));
    }
    for (int count = readCount(decoder); count > 0; count--) {
      effects.addCredit(ClientIds.read(decoder), decoder.getCounter());
    }
    effects.growthBytes = decoder.getInt();
    int flags = decoder.getByte();
    int validFlags =
        ESSENTIAL_FLAG | URGENT_FLAG | (kind == Call.Kind.UPDATE ? KEPT_REJECTION_FLAG : 0);
    if ((flags & ~validFlags) != 0) {
      throw new MalformedDataException("flags=" + flags + " are not valid for " + kind);
    }
    effects.isEssential = (flags & ESSENTIAL_FLAG) != 0;
    effects.isUrgent = (flags & URGENT_FLAG) != 0;
    effects.isKeptRejection = (flags & KEPT_REJECTION_FLAG) != 0;
    effects.streamPayload =
        decoder.getBoolean() ? decoder.getBytes(StateMachine.MAX_PAYLOAD_BYTES) : null;
    effects.timerChanges = decoder.getRemaining() > 0 ? TimerChanges.readFrom(decoder) : null;
    return effects;
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.put(outcome);
    if (isFaulty) {
      encoder.putBoolean(true);
      return;
    }
    if (!isKeptRejection
        && writes.isEmpty()
        && emissions.isEmpty()
        && creditedBytes == null
        && streamPayload == null
        && timerChanges == null) {
      return;
    }
    encoder.putInt(writes.size());
    for (Map.Entry<byte[], byte[]> write : writes.entrySet()) {
      encoder.putBytes(Arrays.copyOfRange(write.getKey(), 1, write.getKey().length));
      encoder.putBoolean(write.getValue() != DELETED);
      if (write.getValue() != DELETED) {
        encoder.putBytes(write.getValue());
      }
    }
    Map<ClientId, Long> credits = creditedBytes == null ? Map.of() : creditedBytes;
    encoder.putList(emissions).putInt(credits.size());
    for (Map.Entry<ClientId, Long> credit : credits.entrySet()) {
      ClientIds.write(encoder, credit.getKey()).putLong(credit.getValue());
    }
    encoder.putInt(Math.toIntExact(growthBytes));
    encoder.putByte(
        (isEssential ? ESSENTIAL_FLAG : 0)
            | (isUrgent ? URGENT_FLAG : 0)
            | (isKeptRejection ? KEPT_REJECTION_FLAG : 0));
    encoder.putBoolean(streamPayload != null);
    if (streamPayload != null) {
      encoder.putBytes(streamPayload);
    }
    if (timerChanges != null) {
      encoder.put(timerChanges);
    }
  }

  private static int readCount(Decoder decoder) {
    return decoder.getBoundedInt("count", decoder.getRemaining());
  }
}
