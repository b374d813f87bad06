package io.gridcast.protocol;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * Selects the events of a subscription by their bytes, so that a replica needs no application code
 * to apply it. An event is accepted if it meets all {@code conditions}.
 */
public record StreamFilter(List<Condition> conditions) implements Encodable {
  public static final StreamFilter ALL = new StreamFilter(List.of());

  /**
   * Events with a multiple of this sequence number are sent regardless. A cursor needs the agreed
   * log entry of an event, and would otherwise age out of the stream.
   */
  public static final int SAMPLE_INTERVAL = 256;

  private static final int MAX_CONDITIONS = 2;
  private static final int MAX_FIELDS = 16;
  private static final int MAX_PREFIX_BYTES = 8;
  private static final int MAX_TOPIC_BYTES = 64;
  private static final int MAX_VALUES = 80;
  private static final int MAX_VALUE_BYTES = 136;

  /**
   * Locates a value in the events of one kind and topic whose payload starts with {@code prefix}.
   *
   * @param offset the value's position in the payload, or {@link #SENDER}
   */
  public record Field(Event.Kind kind, String topic, byte[] prefix, int offset)
      implements Encodable {
    /** Stands for the sender's index in 4 bytes. It applies only if that is a substation. */
    public static final int SENDER = -1;

    public Field {
      checkRange("topicBytes", topic.length(), 0, MAX_TOPIC_BYTES);
      checkRange("prefixBytes", prefix.length, 0, MAX_PREFIX_BYTES);
      checkRange("offset", offset, SENDER, Transaction.MAX_EVENT_BYTES);
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putEnum(kind).putBytes(topic.getBytes(StandardCharsets.ISO_8859_1));
      encoder.putBytes(prefix).putInt(offset);
    }

    private static Field readFrom(Decoder decoder) {
      return new Field(
          decoder.getEnum(Event.Kind.values()),
          new String(decoder.getBytes(MAX_TOPIC_BYTES), StandardCharsets.ISO_8859_1),
          decoder.getBytes(MAX_PREFIX_BYTES),
          decoder.getInt());
    }
  }

  /**
   * The first field that applies must start with one of {@code values}. It holds if none applies.
   *
   * @param aliasOffset unless 0, a value of more bytes than this may also start this far into the
   *     field
   */
  public record Condition(List<Field> fields, List<byte[]> values, int aliasOffset)
      implements Encodable {
    public Condition(List<Field> fields, List<byte[]> values) {
      this(fields, values, 0);
    }

    public Condition {
      checkRange("fieldCount", fields.size(), 0, MAX_FIELDS);
      checkRange("valueCount", values.size(), 0, MAX_VALUES);
      values.forEach(value -> checkRange("valueBytes", value.length, 1, MAX_VALUE_BYTES));
      checkRange("aliasOffset", aliasOffset, 0, MAX_VALUE_BYTES);
      fields = List.copyOf(fields);
      values = List.copyOf(values);
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putList(fields).putInt(values.size());
      values.forEach(encoder::putBytes);
      encoder.putByte(aliasOffset);
    }

    private boolean acceptsEvent(Event event) {
      ClientId sender = event.sender();
      for (Field field : fields) {
        if (field.kind != event.kind()
            || !startsWith(event.payload(), 0, field.prefix)
            || !field.topic.equals(event.topic())) {
          continue;
        }
        if (field.offset != Field.SENDER) {
          return hasValue(event.payload(), field.offset);
        }
        if (sender != null && sender.role() == Role.SUBSTATION) {
          return hasValue(new Encoder(Integer.BYTES).putInt(sender.index()).toBytes(), 0);
        }
      }
      return true;
    }

    private boolean hasValue(byte[] bytes, int offset) {
      for (byte[] value : values) {
        if (startsWith(bytes, offset, value)
            || (aliasOffset > 0
                && value.length > aliasOffset
                && startsWith(bytes, offset + aliasOffset, value))) {
          return true;
        }
      }
      return false;
    }

    private static Condition readFrom(Decoder decoder) {
      return new Condition(
          decoder.getList(MAX_FIELDS, Field::readFrom),
          decoder.getList(MAX_VALUES, value -> value.getBytes(MAX_VALUE_BYTES)),
          decoder.getByte());
    }
  }

  public StreamFilter {
    checkRange("conditionCount", conditions.size(), 0, MAX_CONDITIONS);
    conditions = List.copyOf(conditions);
  }

  public boolean acceptsEvent(Event event) {
    for (int index = 0; index < conditions.size(); index++) {
      if (!conditions.get(index).acceptsEvent(event)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the first bytes of its digest, or 0 if it has no conditions. */
  public long computeId() {
    return conditions.isEmpty() ? 0 : Digest.compute(encode()).word0();
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putByte(conditions.size());
    conditions.forEach(encoder::put);
  }

  static StreamFilter readFrom(Decoder decoder) {
    try {
      return new StreamFilter(Varint.readList(decoder, MAX_CONDITIONS, Condition::readFrom));
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("filter has " + e.getMessage());
    }
  }

  private static boolean startsWith(byte[] bytes, int offset, byte[] value) {
    int end = offset + value.length;
    return end <= bytes.length && Arrays.equals(bytes, offset, end, value, 0, value.length);
  }

  private static void checkRange(String name, int value, int min, int max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(name + "=" + value + " outside " + min + ".." + max);
    }
  }
}
