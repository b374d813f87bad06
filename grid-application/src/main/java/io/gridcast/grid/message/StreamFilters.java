package io.gridcast.grid.message;

import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamFilter;
import io.gridcast.protocol.StreamFilter.Condition;
import io.gridcast.protocol.StreamFilter.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Translates a {@link PointFilter} into the offsets at which events name substations and points.
 */
public final class StreamFilters {
  /** The version and the type. */
  private static final int HEADER_BYTES = 2;

  /** A {@link PointUpdate} and a {@link Command} continue with a byte of flags. */
  private static final int FLAGGED_HEADER_BYTES = HEADER_BYTES + 1;

  /** An alarm has its substation, its version and a length before its update. */
  private static final int ALARM_UPDATE_OFFSET =
      HEADER_BYTES + Integer.BYTES + Long.BYTES + Integer.BYTES;

  /** The name of a listed point follows its address. */
  private static final int LISTED_NAME_OFFSET = Integer.BYTES;

  private static final List<RequestType> OPERATOR_TYPES =
      List.of(
          RequestType.TAG_SET,
          RequestType.TAG_CLEAR,
          RequestType.COMMAND_CANCELLATION,
          RequestType.ALARM_ACKNOWLEDGEMENT,
          RequestType.ALARM_SHELVING);
  private static final List<GridEvent.Type> ALARM_TYPES =
      List.of(
          GridEvent.Type.ALARM,
          GridEvent.Type.POSSIBLE_REPEAT_ALARM,
          GridEvent.Type.DISCONNECT_ALARM);

  private StreamFilters() {}

  /**
   * An event that names no point or no substation passes that part of the filter. So does an alarm
   * about a gateway's connection, which concerns all of its points.
   */
  public static StreamFilter createFilter(PointFilter filter) {
    List<Condition> conditions = new ArrayList<>();
    if (!filter.substations().isEmpty()) {
      Stream<byte[]> indexes =
          filter.substations().stream().map(index -> new Encoder(4).putInt(index).toBytes());
      conditions.add(
          new Condition(listSubstationFields(), indexes.sorted(Arrays::compare).toList()));
    }
    if (!filter.points().isEmpty()) {
      Stream<PointId> points =
          Stream.concat(filter.points().stream(), Stream.of(GridEvent.Alarm.CONNECTION_POINT));
      conditions.add(
          new Condition(
              listPointFields(),
              points.map(PointId::encode).sorted(Arrays::compare).toList(),
              filter.points().stream().allMatch(PointId::hasNumber) ? 0 : LISTED_NAME_OFFSET));
    }
    return new StreamFilter(conditions);
  }

  /**
   * Returns whether {@code event} says that a point list has changed. It decodes no other update.
   */
  public static boolean isPointListChange(Event event) {
    byte[] payload = event.payload();
    if (event.kind() != Event.Kind.UPDATE
        || payload.length < HEADER_BYTES
        || payload[1] != RequestType.POINT_LIST_STATUS.ordinal()) {
      return false;
    }
    try {
      return GridUpdate.decode(payload) instanceof PointListStatus status && status.isChanged();
    } catch (MalformedDataException e) { // The application has further messages.
      return false;
    }
  }

  /** Selects the {@link PointListStatus} of every substation. */
  public static StreamFilter createPointListFilter() {
    Field start = new Field(Event.Kind.UPDATE, "", GridFormat.NO_BYTES, 0);
    byte[] header = RequestType.POINT_LIST_STATUS.writeHeader(new Encoder(2)).toBytes();
    return new StreamFilter(List.of(new Condition(List.of(start), List.of(header))));
  }

  private static List<Field> listSubstationFields() {
    List<Field> fields = new ArrayList<>();
    fields.add(createField(RequestType.COMMAND, FLAGGED_HEADER_BYTES));
    fields.add(createField(RequestType.POINT_LIST_STATUS, HEADER_BYTES));
    OPERATOR_TYPES.forEach(type -> fields.add(createField(type, HEADER_BYTES)));
    ALARM_TYPES.forEach(type -> fields.add(createField(type, HEADER_BYTES)));
    fields.add(new Field(Event.Kind.UPDATE, "", GridFormat.NO_BYTES, Field.SENDER));
    fields.add(new Field(Event.Kind.MULTICAST, "", GridFormat.NO_BYTES, Field.SENDER));
    return fields;
  }

  private static List<Field> listPointFields() {
    List<Field> fields = new ArrayList<>();
    fields.add(createField(RequestType.POINT_UPDATE, FLAGGED_HEADER_BYTES));
    fields.add(createField(RequestType.LATE_UPDATE, HEADER_BYTES + FLAGGED_HEADER_BYTES));
    fields.add(createField(RequestType.COMMAND, FLAGGED_HEADER_BYTES + Integer.BYTES));
    OPERATOR_TYPES.forEach(type -> fields.add(createField(type, HEADER_BYTES + Integer.BYTES)));
    ALARM_TYPES.forEach(
        type -> fields.add(createField(type, ALARM_UPDATE_OFFSET + FLAGGED_HEADER_BYTES)));
    return fields;
  }

  private static Field createField(RequestType type, int offset) {
    return new Field(Event.Kind.UPDATE, "", type.writeHeader(new Encoder(2)).toBytes(), offset);
  }

  private static Field createField(GridEvent.Type type, int offset) {
    byte[] header = GridFormat.putVersion(new Encoder(2)).putEnum(type).toBytes();
    return new Field(Event.Kind.APPLICATION, GridEvent.TOPIC, header, offset);
  }
}
