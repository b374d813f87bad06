package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A read of one substation's state. A substation may read only its own. A list query returns one
 * page; a page with fewer elements than its {@code PAGE_SIZE} is the last.
 *
 * @param <R> the type of its result
 */
public sealed interface GridQuery<R> extends Encodable {
  int substation();

  R decodeResult(byte[] bytes);

  /** Reads the last value of a point. */
  record ReadPoint(int substation, PointId point) implements GridQuery<Optional<PointState>> {
    @Override
    public Optional<PointState> decodeResult(byte[] bytes) {
      return GridResults.decodeOptional(bytes, PointState::readFrom);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.READ_POINT.writeHeader(encoder).putInt(substation).put(point);
    }
  }

  /** Lists the points after {@code afterPoint}, or from the first if that is null. */
  record ListPoints(int substation, @Nullable PointId afterPoint)
      implements GridQuery<List<PointState>> {
    public static final int PAGE_SIZE = 256;

    @Override
    public List<PointState> decodeResult(byte[] bytes) {
      return GridResults.decodeList(bytes, PAGE_SIZE, PointState::readFrom);
    }

    @Override
    public void writeTo(Encoder encoder) {
      writeOptionalPoint(
          RequestType.LIST_POINTS.writeHeader(encoder).putInt(substation), afterPoint);
    }
  }

  /** Reads a command and its result, if the command is still retained. */
  record ReadCommand(int substation, long commandNumber)
      implements GridQuery<Optional<CommandState>> {
    @Override
    public Optional<CommandState> decodeResult(byte[] bytes) {
      return GridResults.decodeOptional(bytes, CommandState::readFrom);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.READ_COMMAND.writeHeader(encoder).putInt(substation).putLong(commandNumber);
    }
  }

  /** Lists the retained history entries from {@code fromSequence} on. */
  record ReadHistory(int substation, long fromSequence) implements GridQuery<List<HistoryEntry>> {
    public static final int PAGE_SIZE = 128;

    @Override
    public List<HistoryEntry> decodeResult(byte[] bytes) {
      return GridResults.decodeList(bytes, PAGE_SIZE, HistoryEntry::readFrom);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.READ_HISTORY.writeHeader(encoder).putInt(substation).putLong(fromSequence);
    }
  }

  /** Reads a record with its data. */
  record ReadRecord(int substation, long recordNumber)
      implements GridQuery<Optional<StoredRecord>> {
    @Override
    public Optional<StoredRecord> decodeResult(byte[] bytes) {
      return GridResults.decodeOptional(bytes, StoredRecord::readFrom);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.READ_RECORD.writeHeader(encoder).putInt(substation).putLong(recordNumber);
    }
  }

  /** Lists the records from {@code fromRecordNumber} on, without their data. */
  record ListRecords(int substation, long fromRecordNumber) implements GridQuery<List<RecordInfo>> {
    public static final int PAGE_SIZE = 256;

    @Override
    public List<RecordInfo> decodeResult(byte[] bytes) {
      return GridResults.decodeList(bytes, PAGE_SIZE, RecordInfo::readFrom);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.LIST_RECORDS.writeHeader(encoder).putInt(substation).putLong(fromRecordNumber);
    }
  }

  /** Reads the lease of the substation's gateways. */
  record ReadGatewayLease(int substation) implements GridQuery<GatewayLeaseState> {
    @Override
    public GatewayLeaseState decodeResult(byte[] bytes) {
      return GridFormat.decode(bytes, GatewayLeaseState::readFrom);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.READ_GATEWAY_LEASE.writeHeader(encoder).putInt(substation);
    }
  }

  /**
   * Reads the point that shows a command's effect. It is absent unless it is good on the connection
   * of {@code leaseId}, and that connection's record at {@code heartbeatIndex} is committed.
   */
  record ReadFeedback(int substation, PointId point, long leaseId, long heartbeatIndex)
      implements GridQuery<Optional<PointState>> {
    @Override
    public Optional<PointState> decodeResult(byte[] bytes) {
      return GridResults.decodeOptional(bytes, PointState::readFrom);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.READ_FEEDBACK.writeHeader(encoder).putInt(substation).put(point);
      encoder.putLong(leaseId).putLong(heartbeatIndex);
    }
  }

  static GridQuery<?> decode(byte[] bytes) {
    return GridFormat.decode(bytes, GridQuery::readFrom);
  }

  private static void writeOptionalPoint(Encoder encoder, @Nullable PointId point) {
    encoder.putBoolean(point != null);
    if (point != null) {
      encoder.put(point);
    }
  }

  private static @Nullable PointId readOptionalPoint(Decoder decoder) {
    return decoder.getBoolean() ? PointId.readFrom(decoder) : null;
  }

  private static GridQuery<?> readFrom(Decoder decoder) {
    RequestType type = RequestType.readHeader(decoder);
    int substation = GridFormat.getIndex(decoder);
    return switch (type) {
      case READ_POINT -> new ReadPoint(substation, PointId.readFrom(decoder));
      case LIST_POINTS -> new ListPoints(substation, readOptionalPoint(decoder));
      case READ_COMMAND -> new ReadCommand(substation, decoder.getCounter());
      case READ_HISTORY -> new ReadHistory(substation, decoder.getCounter());
      case READ_RECORD -> new ReadRecord(substation, decoder.getCounter());
      case LIST_RECORDS -> new ListRecords(substation, decoder.getCounter());
      case READ_GATEWAY_LEASE -> new ReadGatewayLease(substation);
      case READ_FEEDBACK ->
          new ReadFeedback(
              substation, PointId.readFrom(decoder), decoder.getCounter(), decoder.getCounter());
      default -> throw new MalformedDataException("type=" + type + " is not a query");
    };
  }

  /** Lists each retained {@link GatewayOrigin#fingerprint} from {@code fromReportNumber} on. */
  record ListGatewayReports(int substation, long fromReportNumber)
      implements GridQuery<List<Long>> {
    public static final int PAGE_SIZE = 512;

    /** Exceeds the 1,524 objects that fit into the standard's window of 12 frames. */
    public static final int RETAINED_COUNT = 4096;

    @Override
    public List<Long> decodeResult(byte[] bytes) {
      return GridResults.decodeList(
          bytes, PAGE_SIZE, decoder -> GridFormat.checkVersion(decoder).getLong());
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.LIST_GATEWAY_REPORTS.writeHeader(encoder).putInt(substation);
      encoder.putLong(fromReportNumber);
    }
  }

  /** Reads those of {@code points} that are stored. */
  record ReadStoredReadings(int substation, List<PointId> points)
      implements GridQuery<List<StoredReading>> {
    public static final int MAX_COUNT = 128;

    @Override
    public List<StoredReading> decodeResult(byte[] bytes) {
      return GridResults.decodeList(bytes, MAX_COUNT, StoredReading::readFrom);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.READ_STORED_READINGS.writeHeader(encoder).putInt(substation).putList(points);
    }
  }

  /** Lists the stored points from {@code fromPoint} on. */
  record ListStoredReadings(int substation, PointId fromPoint)
      implements GridQuery<List<StoredReading>> {
    public static final int PAGE_SIZE = ReadStoredReadings.MAX_COUNT;

    @Override
    public List<StoredReading> decodeResult(byte[] bytes) {
      return GridResults.decodeList(bytes, PAGE_SIZE, StoredReading::readFrom);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.LIST_STORED_READINGS.writeHeader(encoder).putInt(substation).put(fromPoint);
    }
  }

  /**
   * Lists the points after {@code afterPoint} whose gateway lease has ended, and whose last update
   * lacks the flag {@code NOT_TOPICAL}.
   */
  record ListStalePoints(int substation, @Nullable PointId afterPoint)
      implements GridQuery<ListStalePoints.Page> {
    /** Their invalidation takes half a second at 64 kbit/s. */
    public static final int MAX_COUNT = 64;

    /** {@code lastScannedPoint} is the next query's {@code afterPoint}, or null at the end. */
    public record Page(List<StoredReading> readings, @Nullable PointId lastScannedPoint)
        implements Encodable {
      @Override
      public void writeTo(Encoder encoder) {
        writeOptionalPoint(GridFormat.putVersion(encoder).putList(readings), lastScannedPoint);
      }
    }

    @Override
    public Page decodeResult(byte[] bytes) {
      return GridFormat.decode(
          bytes,
          decoder ->
              new Page(
                  GridFormat.checkVersion(decoder).getList(MAX_COUNT, StoredReading::readFrom),
                  readOptionalPoint(decoder)));
    }

    @Override
    public void writeTo(Encoder encoder) {
      writeOptionalPoint(
          RequestType.LIST_STALE_POINTS.writeHeader(encoder).putInt(substation), afterPoint);
    }
  }
}
