package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;

/** The second byte of a request. The ordinal is the wire code, so new types go at the end. */
enum RequestType {
  POINT_UPDATE,
  COMMAND,
  COMMAND_RESULT,
  RECORD_WRITE,
  RECORD_DELETION,
  READ_POINT,
  LIST_POINTS,
  READ_COMMAND,
  /** Release 0.4.0 had a query with this code. */
  RESERVED_HISTORY_QUERY,
  READ_RECORD,
  LIST_RECORDS,
  COMMAND_CLAIM,
  GATEWAY_LEASE_UPDATE,
  READ_GATEWAY_LEASE,
  READ_FEEDBACK,
  CONNECTION_APPEND,
  CONNECTION_STATUS,
  LATE_UPDATE,
  /** Release 0.3.0 had an update with this code, which must not decode as another. */
  LIST_ALARMS,
  TAG_SET,
  TAG_CLEAR,
  COMMAND_CANCELLATION,
  ALARM_ACKNOWLEDGEMENT,
  ALARM_SHELVING,
  LIST_TAGS,
  READ_ALARM,
  SCAN_POINTS,
  KEYED_COMMAND,
  RECORD_BATCH,
  SCAN_SNAPSHOT,
  LIST_COMMAND_REVOCATIONS,
  READ_HISTORY,
  STANDING_CLAIM,
  POINT_LIST_BEGIN,
  POINT_LIST_SWEEP,
  POINT_LIST_STAGE,
  POINT_LIST_ACTIVATE,
  POINT_LIST_PERMISSION,
  POINT_LIST_STATUS,
  READ_POINT_LIST,
  READ_POINT_DEFINITION,
  LIST_PENDING_COMMANDS,
  LIST_SELECTIONS,
  RELAYED_COMMAND,
  LIST_POINT_LISTS;

  private static final RequestType[] VALUES = values();

  static RequestType readHeader(Decoder decoder) {
    return GridFormat.checkVersion(decoder).getEnum(VALUES);
  }

  Encoder writeHeader(Encoder encoder) {
    return GridFormat.putVersion(encoder).putEnum(this);
  }
}
