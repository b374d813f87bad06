package io.gridcast.protocol;

import io.gridcast.api.ClientId;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * An element of a stream. Correct replicas encode it to equal bytes.
 *
 * @param topic what the state machine named; the default topic for the other kinds
 * @param sender the client whose message caused it; null if a view did
 * @param branch what a client knows of the event's log entry, for a cursor; it is not encoded
 */
public record Event(
    long sequence,
    long logIndex,
    long timestampMicros,
    long expiryMicros,
    Kind kind,
    String topic,
    @Nullable ClientId sender,
    byte[] payload,
    @Nullable Branch branch)
    implements Encodable {
  private static final int FIXED_BYTES = 4 * Long.BYTES + 3 + Integer.BYTES;
  private static final Kind[] KINDS = Kind.values();

  /** The source of the payload. */
  public enum Kind {
    /** The state machine emitted it. */
    APPLICATION,
    /** It is an applied update. */
    UPDATE,
    /** It is a plain multicast. */
    MULTICAST,
    /** It is an encoded {@code View}. */
    VIEW
  }

  /**
   * Two branches of the group's log that have an event's entry.
   *
   * @param readId the branch on which a client read it
   * @param commitId the branch that committed it, or a descendant
   */
  public record Branch(long readId, long commitId) {}

  public Event(
      long sequence,
      long logIndex,
      long timestampMicros,
      long expiryMicros,
      Kind kind,
      String topic,
      @Nullable ClientId sender,
      byte[] payload) {
    this(sequence, logIndex, timestampMicros, expiryMicros, kind, topic, sender, payload, null);
  }

  public Event withBranch(Branch value) {
    return new Event(
        sequence, logIndex, timestampMicros, expiryMicros, kind, topic, sender, payload, value);
  }

  public int getEncodedSize() {
    return FIXED_BYTES + (sender == null ? 0 : ClientIds.BYTES) + topic.length() + payload.length;
  }

  public static Event readFrom(Decoder decoder) {
    return new Event(
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getLong(),
        decoder.getEnum(KINDS),
        new String(decoder.getFixedBytes(decoder.getByte()), StandardCharsets.ISO_8859_1),
        decoder.getBoolean() ? ClientIds.read(decoder) : null,
        decoder.getBytes(Transaction.MAX_EVENT_BYTES));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder
        .putLong(sequence)
        .putLong(logIndex)
        .putLong(timestampMicros)
        .putLong(expiryMicros)
        .putEnum(kind)
        .putByte(topic.length())
        .putFixedBytes(topic.getBytes(StandardCharsets.ISO_8859_1))
        .putBoolean(sender != null);
    if (sender != null) {
      ClientIds.write(encoder, sender);
    }
    encoder.putBytes(payload);
  }
}
