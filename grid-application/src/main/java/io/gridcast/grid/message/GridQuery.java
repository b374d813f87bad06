package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A read of the state of one substation, or of a range of them. A substation may read only its own.
 * A list query returns one page; a page with fewer elements than its {@code PAGE_SIZE} is the last.
 *
 * @param <R> the type of its result
 */
public sealed interface GridQuery<R> extends Encodable {
  int substation();

  /** Returns the last substation that it reads; {@link #substation} is the first. */
  default int lastSubstation() {
    return substation();
  }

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
      GridFormat.putOptional(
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

  /** Tells which of the retained commands from {@code fromCommandNumber} on are revoked. */
  record ListCommandRevocations(int substation, long fromCommandNumber)
      implements GridQuery<List<CommandRevocation>> {
    public static final int PAGE_SIZE = 64;

    @Override
    public List<CommandRevocation> decodeResult(byte[] bytes) {
      return GridResults.decodeList(bytes, PAGE_SIZE, CommandRevocation::readFrom);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.LIST_COMMAND_REVOCATIONS.writeHeader(encoder);
      encoder.putInt(substation).putLong(fromCommandNumber);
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

  /**
   * Reads one page of a list that can span substations.
   *
   * @param <T> the type of the entries
   */
  sealed interface RangeQuery<T extends Encodable> extends GridQuery<Page<T>> {
    PointRange range();

    RangeQuery<T> withRange(PointRange newRange);

    @Override
    default int substation() {
      return range().firstSubstation();
    }

    @Override
    default int lastSubstation() {
      return range().lastSubstation();
    }
  }

  /** Lists the points that {@code filter} accepts, by substation and point. */
  record ScanPoints(PointRange range, PointFilter filter) implements RangeQuery<SubstationPoint> {
    @Override
    public ScanPoints withRange(PointRange newRange) {
      return new ScanPoints(newRange, filter);
    }

    @Override
    public Page<SubstationPoint> decodeResult(byte[] bytes) {
      return Page.decode(bytes, SubstationPoint::readFrom);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.SCAN_POINTS.writeHeader(encoder).put(range).put(filter);
    }
  }

  /** Like {@link ScanPoints}, for a follower that applies the group stream's later events. */
  record ScanSnapshot(PointRange range, PointFilter filter) implements RangeQuery<SnapshotPoint> {
    @Override
    public ScanSnapshot withRange(PointRange newRange) {
      return new ScanSnapshot(newRange, filter);
    }

    @Override
    public Page<SnapshotPoint> decodeResult(byte[] bytes) {
      return Page.decode(bytes, SnapshotPoint::readFrom);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.SCAN_SNAPSHOT.writeHeader(encoder).put(range).put(filter);
    }
  }

  /** Lists tags by substation, point and number. */
  record ListTags(PointRange range) implements RangeQuery<Tag> {
    @Override
    public ListTags withRange(PointRange newRange) {
      return new ListTags(newRange);
    }

    @Override
    public Page<Tag> decodeResult(byte[] bytes) {
      return Page.decode(bytes, Tag::readFrom);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.LIST_TAGS.writeHeader(encoder).put(range);
    }
  }

  /**
   * Lists the alarm entries that are active, unacknowledged or shelved, by substation and point.
   *
   * @param onlyUnacknowledged whether to omit acknowledged and shelved entries
   */
  record ListAlarms(PointRange range, boolean onlyUnacknowledged)
      implements RangeQuery<AlarmEntry> {
    @Override
    public ListAlarms withRange(PointRange newRange) {
      return new ListAlarms(newRange, onlyUnacknowledged);
    }

    @Override
    public Page<AlarmEntry> decodeResult(byte[] bytes) {
      return Page.decode(bytes, AlarmEntry::readFrom);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.LIST_ALARMS.writeHeader(encoder).put(range).putBoolean(onlyUnacknowledged);
    }
  }

  /**
   * Lists the commands without a result that wait for their claim, or are claimed, by substation
   * and number. A claimed one is listed until 10 minutes after its expiry, and {@code claimed} is
   * {@link CommandState#mayBeClaimed}. A remainder's {@code afterPoint} is an opaque position.
   */
  record ListPendingCommands(PointRange range) implements RangeQuery<CommandState> {
    @Override
    public ListPendingCommands withRange(PointRange newRange) {
      return new ListPendingCommands(newRange);
    }

    @Override
    public Page<CommandState> decodeResult(byte[] bytes) {
      return Page.decode(bytes, CommandState::readFrom);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.LIST_PENDING_COMMANDS.writeHeader(encoder).put(range);
    }
  }

  /** Lists the commands that hold a selection, in the order of {@link ListPendingCommands}. */
  record ListSelections(PointRange range) implements RangeQuery<GridEvent.CommandIssued> {
    @Override
    public ListSelections withRange(PointRange newRange) {
      return new ListSelections(newRange);
    }

    @Override
    public Page<GridEvent.CommandIssued> decodeResult(byte[] bytes) {
      return Page.decode(
          bytes,
          decoder -> {
            if (GridEvent.readFrom(decoder) instanceof GridEvent.CommandIssued issued) {
              return issued;
            }
            throw new MalformedDataException("a selection is not a command");
          });
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.LIST_SELECTIONS.writeHeader(encoder).put(range);
    }
  }

  /** Reads a point's alarm entry, also one that has left the list. */
  record ReadAlarm(int substation, PointId point) implements GridQuery<Optional<AlarmEntry>> {
    @Override
    public Optional<AlarmEntry> decodeResult(byte[] bytes) {
      return GridResults.decodeOptional(bytes, AlarmEntry::readFrom);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.READ_ALARM.writeHeader(encoder).putInt(substation).put(point);
    }
  }

  /** Reads a page of the point list, from the first address after {@code afterAddress}, or -1. */
  record ReadPointList(int substation, int afterAddress) implements GridQuery<PointListPage> {
    public ReadPointList {
      GridFormat.checkRange("afterAddress", afterAddress, -1, Integer.MAX_VALUE);
    }

    @Override
    public PointListPage decodeResult(byte[] bytes) {
      return GridFormat.decode(bytes, PointListPage::readFrom);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.READ_POINT_LIST.writeHeader(encoder).putInt(substation).putInt(afterAddress);
    }
  }

  /** Reads one point of the point list, by its address or its name. */
  record ReadPointDefinition(int substation, PointId point)
      implements GridQuery<Optional<ListedPoint>> {
    @Override
    public Optional<ListedPoint> decodeResult(byte[] bytes) {
      return GridResults.decodeOptional(bytes, ListedPoint::readFrom);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.READ_POINT_DEFINITION.writeHeader(encoder).putInt(substation).put(point);
    }
  }

  /** Lists the revision of each point list, also of one that was removed. */
  record ListPointLists(PointRange range) implements RangeQuery<PointListStatus> {
    @Override
    public ListPointLists withRange(PointRange newRange) {
      return new ListPointLists(newRange);
    }

    @Override
    public Page<PointListStatus> decodeResult(byte[] bytes) {
      return Page.decode(
          bytes,
          decoder -> {
            RequestType.readHeader(decoder);
            return PointListStatus.readBody(decoder);
          });
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.LIST_POINT_LISTS.writeHeader(encoder).put(range);
    }
  }

  static GridQuery<?> decode(byte[] bytes) {
    return GridFormat.decode(bytes, GridQuery::readFrom);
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
      case LIST_COMMAND_REVOCATIONS -> new ListCommandRevocations(substation, decoder.getCounter());
      case READ_HISTORY -> new ReadHistory(substation, decoder.getCounter());
      case READ_RECORD -> new ReadRecord(substation, decoder.getCounter());
      case LIST_RECORDS -> new ListRecords(substation, decoder.getCounter());
      case READ_GATEWAY_LEASE -> new ReadGatewayLease(substation);
      case READ_FEEDBACK ->
          new ReadFeedback(
              substation, PointId.readFrom(decoder), decoder.getCounter(), decoder.getCounter());
      case SCAN_POINTS ->
          new ScanPoints(PointRange.readBody(substation, decoder), PointFilter.readFrom(decoder));
      case SCAN_SNAPSHOT ->
          new ScanSnapshot(PointRange.readBody(substation, decoder), PointFilter.readFrom(decoder));
      case LIST_TAGS -> new ListTags(PointRange.readBody(substation, decoder));
      case LIST_ALARMS ->
          new ListAlarms(PointRange.readBody(substation, decoder), decoder.getBoolean());
      case LIST_PENDING_COMMANDS ->
          new ListPendingCommands(PointRange.readBody(substation, decoder));
      case LIST_SELECTIONS -> new ListSelections(PointRange.readBody(substation, decoder));
      case READ_ALARM -> new ReadAlarm(substation, PointId.readFrom(decoder));
      case LIST_POINT_LISTS -> new ListPointLists(PointRange.readBody(substation, decoder));
      case READ_POINT_LIST -> new ReadPointList(substation, decoder.getInt());
      case READ_POINT_DEFINITION -> new ReadPointDefinition(substation, PointId.readFrom(decoder));
      default -> throw new MalformedDataException("type=" + type + " is not a query");
    };
  }
}
