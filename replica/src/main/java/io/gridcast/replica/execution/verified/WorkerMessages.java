package io.gridcast.replica.execution.verified;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.replica.execution.Call;
import io.gridcast.replica.execution.Effects;
import io.gridcast.replica.execution.StateKeys;
import io.gridcast.storage.StateStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between a replica's core and its worker. Both run the same release. */
public final class WorkerMessages {
  private WorkerMessages() {}

  /** What a run keeps of the worker's overlay. */
  public enum Overlay {
    /** Nothing. */
    DISCARDED,
    /** All but the outboxes: every call so far was decided as the worker computed it. */
    DECIDED,
    /** All of it: the calls follow those of the previous run, of which some are undecided. */
    CONTINUED
  }

  /** What a worker does after a report. */
  public enum Status {
    /**
     * It is idle. It has loaded, made all calls, reached the run's size limit or been cancelled.
     */
    READY,
    /** It is idle. The next call depends on an acknowledgement that has to apply first. */
    BLOCKED,
    /** It must be replaced, since the last call was aborted without its {@code finally} blocks. */
    DAMAGED,
    /** The same for a prediction, or a call that it has abandoned. */
    DAMAGED_WITHOUT_RESULT,
    /** It waits for the {@link Rows} that answer its read. */
    READING,
    /** The call that follows the reported ones takes long. */
    CALLING,
    /** A prediction takes long. */
    PREDICTING;

    private static final Status[] VALUES = values();
  }

  /**
   * Calls to make in order.
   *
   * @param maxResultBytes the run ends with the call whose effects take it past this size
   */
  public record Run(
      Overlay overlay, boolean mayPredict, GroupLimits limits, int maxResultBytes, List<Call> calls)
      implements Encodable {
    private static final Overlay[] OVERLAYS = Overlay.values();

    public static Run readFrom(Decoder decoder) {
      return new Run(
          decoder.getEnum(OVERLAYS),
          decoder.getBoolean(),
          GroupLimits.fromBits(decoder.getLong()),
          decoder.getInt(),
          decoder.getList(Round.MAX_CALLS, Call::readFrom));
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putEnum(overlay).putBoolean(mayPredict);
      encoder.putLong(limits.toBits()).putInt(maxResultBytes).putList(calls);
    }
  }

  /** A call's encoded {@link Effects}, and the locally measured work to charge its sender. */
  public record Result(byte[] effects, long workNanos) implements Encodable {
    static Result readFrom(Decoder decoder) {
      return new Result(decoder.getBytes(Effects.MAX_ENCODED_BYTES), decoder.getCounter());
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putBytes(effects).putLong(workNanos);
    }
  }

  /** Every message of a worker. It has the results since the previous one. */
  public record Report(Status status, List<Result> results, Read read) implements Encodable {
    public static Report readFrom(Decoder decoder) {
      return new Report(
          decoder.getEnum(Status.VALUES),
          decoder.getList(Round.MAX_CALLS, Result::readFrom),
          Read.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putEnum(status).putList(results).put(read);
    }
  }

  /**
   * Asks for the rows of {@code keys}, and for the first {@code rowCount} rows of a range.
   *
   * @param isPrefetch whether the answer may omit keys
   */
  public record Read(
      List<byte[]> keys, boolean isPrefetch, byte[] fromKey, byte[] toKey, int rowCount)
      implements Encodable {
    static final int MAX_KEYS = 512;
    static final int MAX_ROWS = 512;
    private static final byte[] NO_KEY = new byte[0];
    static final Read NOTHING = createForKeys(List.of(), false);

    static Read createForKeys(List<byte[]> keys, boolean isPrefetch) {
      return new Read(keys, isPrefetch, NO_KEY, NO_KEY, 0);
    }

    /** Returns whether it asks for an outbox's events. */
    public boolean namesEvents() {
      return (rowCount > 0 && StateKeys.isEventKey(fromKey))
          || keys.stream().anyMatch(StateKeys::isEventKey);
    }

    static Read readFrom(Decoder decoder) {
      return new Read(
          decoder.getList(MAX_KEYS, WorkerMessages::readKey),
          decoder.getBoolean(),
          readKey(decoder),
          readKey(decoder),
          decoder.getBoundedInt("rowCount", MAX_ROWS));
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putInt(keys.size());
      for (int index = 0; index < keys.size(); index++) {
        encoder.putBytes(keys.get(index));
      }
      encoder.putBoolean(isPrefetch).putBytes(fromKey).putBytes(toKey).putInt(rowCount);
    }
  }

  /** A row, or with a null value its absence. */
  public record Row(byte[] key, byte @Nullable [] value) implements Encodable {
    static Row readFrom(Decoder decoder) {
      return new Row(
          readKey(decoder),
          decoder.getBoolean() ? decoder.getBytes(StateStore.MAX_VALUE_BYTES) : null);
    }

    int getByteCount() {
      return key.length + (value == null ? 0 : value.length);
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putBytes(key).putBoolean(value != null);
      if (value != null) {
        encoder.putBytes(value);
      }
    }
  }

  /**
   * Answers a {@link Read}.
   *
   * @param isCancelled whether the worker must abandon its run instead
   * @param endKey {@code rows} has every row from the read's {@code fromKey} up to this key
   */
  public record Rows(boolean isCancelled, List<Row> rows, byte[] endKey) implements Encodable {
    public static final Rows CANCELLATION = new Rows(true, List.of(), new byte[0]);

    static Rows readFrom(Decoder decoder) {
      return new Rows(
          decoder.getBoolean(),
          decoder.getList(Read.MAX_KEYS + Read.MAX_ROWS, Row::readFrom),
          readKey(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putBoolean(isCancelled).putList(rows).putBytes(endKey);
    }
  }

  private static byte[] readKey(Decoder decoder) {
    return decoder.getBytes(StateStore.MAX_KEY_BYTES);
  }
}
