package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * A message that changes the grid application's state.
 *
 * @param <R> the type of its result
 */
public sealed interface GridUpdate<R> extends Encodable
    permits PointUpdate,
        Command,
        KeyedCommand,
        RelayedCommand,
        CommandClaim,
        StandingClaim,
        CommandResult,
        RecordWrite,
        RecordBatch,
        RecordDeletion,
        GatewayLeaseUpdate,
        ConnectionAppend,
        OperatorUpdate,
        PointListUpdate,
        PointListPermission,
        DerivedUpdate {
  R decodeResult(byte[] bytes);

  /**
   * Returns the result that a rejection with {@code reason} represents, or null if it is an error.
   * The group rejects a claim or a result that has no effect, so that the group stream omits it.
   */
  default @Nullable R decodeRejection(String reason, long timestampMicros) {
    return null;
  }

  static GridUpdate<?> decode(byte[] bytes) {
    return GridFormat.decode(bytes, GridUpdate::readFrom);
  }

  private static GridUpdate<?> readFrom(Decoder decoder) {
    RequestType type = RequestType.readHeader(decoder);
    return switch (type) {
      case POINT_UPDATE -> PointUpdate.readBody(decoder);
      case COMMAND -> Command.readBody(decoder);
      case KEYED_COMMAND -> KeyedCommand.readBody(decoder);
      case RELAYED_COMMAND -> RelayedCommand.readBody(decoder);
      case COMMAND_CLAIM -> CommandClaim.readBody(decoder);
      case STANDING_CLAIM -> StandingClaim.readBody(decoder);
      case COMMAND_RESULT -> CommandResult.readBody(decoder);
      case RECORD_WRITE -> new RecordWrite(decoder.getCounter(), GridFormat.getAttachment(decoder));
      case RECORD_BATCH -> RecordBatch.readBody(decoder);
      case RECORD_DELETION -> new RecordDeletion(decoder.getCounter());
      case GATEWAY_LEASE_UPDATE -> GatewayLeaseUpdate.readBody(decoder);
      case CONNECTION_APPEND -> ConnectionAppend.readBody(decoder);
      case CONNECTION_STATUS -> ConnectionStatus.readBody(decoder);
      case LATE_UPDATE -> LateUpdate.readBody(decoder);
      case TAG_SET -> TagSet.readBody(decoder);
      case TAG_CLEAR -> TagClear.readBody(decoder);
      case COMMAND_CANCELLATION -> CommandCancellation.readBody(decoder);
      case ALARM_ACKNOWLEDGEMENT -> AlarmAcknowledgement.readBody(decoder);
      case ALARM_SHELVING -> AlarmShelving.readBody(decoder);
      case POINT_LIST_BEGIN ->
          new PointListUpdate.Begin(GridFormat.getIndex(decoder), decoder.getCounter());
      case POINT_LIST_SWEEP -> new PointListUpdate.Sweep(GridFormat.getIndex(decoder));
      case POINT_LIST_STAGE ->
          new PointListUpdate.Stage(
              GridFormat.getIndex(decoder),
              decoder.getCounter(),
              decoder.getInt(),
              decoder.getList(
                  PointListUpdate.Stage.MAX_DEFINITION_COUNT, PointDefinition::readFrom));
      case POINT_LIST_ACTIVATE ->
          new PointListUpdate.Activate(
              GridFormat.getIndex(decoder),
              decoder.getCounter(),
              decoder.getInt(),
              GridFormat.getShortText(decoder));
      case POINT_LIST_PERMISSION -> new PointListPermission(decoder.getInt(), decoder.getBoolean());
      case POINT_LIST_STATUS -> PointListStatus.readBody(decoder);
      default -> throw new MalformedDataException("type=" + type + " is not an update");
    };
  }
}
