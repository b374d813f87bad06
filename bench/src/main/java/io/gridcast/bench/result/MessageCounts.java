package io.gridcast.bench.result;

/**
 * What became of the messages that were scheduled in the measured time.
 *
 * @param completed accepted by the sender and every receiver
 * @param late over the deadline, or not completed
 * @param refused refused for overload, by the client or by a full outbox
 */
public record MessageCounts(long sent, long completed, long late, long expired, long refused) {
  public static final MessageCounts ZERO = new MessageCounts(0, 0, 0, 0, 0);

  public MessageCounts add(MessageCounts other) {
    return new MessageCounts(
        sent + other.sent,
        completed + other.completed,
        late + other.late,
        expired + other.expired,
        refused + other.refused);
  }
}
