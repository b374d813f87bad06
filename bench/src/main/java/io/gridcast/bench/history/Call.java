package io.gridcast.bench.history;

import io.gridcast.api.ClientId;
import io.gridcast.api.StateMachine;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.bench.RunClock;
import io.gridcast.grid.message.Command;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Locale;

/**
 * A message and what its sender learned about it.
 *
 * @param logIndex 0 unless the group ordered the message and applied or rejected it
 * @param result the encoded result, or the UTF-8 text of the failure. The data of a record that was
 *     read is replaced by its checksum.
 */
public record Call(
    int group,
    Invocation invocation,
    Status status,
    long answeredMicros,
    long logIndex,
    long timestampMicros,
    byte[] result)
    implements HistoryEntry {
  private static final Status[] STATUSES = Status.values();

  /** The outcome. */
  public enum Status {
    APPLIED,
    /** The application refused it. */
    REJECTED,
    EXPIRED,
    /** The client refused it for overload and never sent it. */
    REFUSED,
    /** There was no answer, so it may or may not have been applied. */
    UNKNOWN
  }

  public long getId() {
    return invocation.id();
  }

  public Invocation.Kind getKind() {
    return invocation.kind();
  }

  public boolean isApplied() {
    return status == Status.APPLIED;
  }

  /**
   * Returns whether it expired unapplied. The delay of a command's time read counts against its
   * deadline up to twice, so the group may reject it from half its lifetime on.
   */
  public boolean isExpired() {
    return status == Status.EXPIRED
        || (status == Status.REJECTED
            && getKind() == Invocation.Kind.COMMAND
            && formatResult().contains("command expired before its commit")
            && answeredMicros - invocation.sentMicros()
                >= Command.DEFAULT_LIFETIME_MILLIS * 1000L / 2);
  }

  /** Returns whether it was refused for overload: by the client, or by a full outbox. */
  public boolean isRefused() {
    return status == Status.REFUSED
        || (status == Status.REJECTED
            && getKind() == Invocation.Kind.COMMAND
            && formatResult()
                .equals(
                    "the outbox of "
                        + ClientId.ofSubstation(invocation.substation())
                        + " is full"));
  }

  /** Returns the result in hexadecimal, or the text of the failure. */
  public String formatResult() {
    return isApplied()
        ? HexFormat.of().formatHex(result)
        : new String(result, StandardCharsets.UTF_8);
  }

  static Call readFrom(Decoder decoder, long originEpochMicros) {
    return new Call(
        decoder.getInt(),
        Invocation.readFrom(decoder, originEpochMicros),
        decoder.getEnum(STATUSES),
        decoder.getLong() - originEpochMicros,
        decoder.getLong(),
        decoder.getLong(),
        decoder.getBytes(StateMachine.MAX_QUERY_RESULT_BYTES));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putBoolean(true).putInt(group).put(invocation).putEnum(status);
    encoder.putLong(answeredMicros).putLong(logIndex).putLong(timestampMicros).putBytes(result);
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "group %d call %d (%s by %s, key=%d, sent at %.6f s, %s at logIndex=%d)",
        group,
        getId(),
        getKind(),
        invocation.client(),
        invocation.key(),
        RunClock.toSeconds(invocation.sentMicros()),
        status,
        logIndex);
  }
}
