package io.gridcast.audit.history;

/**
 * One submitted message. All times in a history are the recorder's, since the Unix epoch.
 *
 * @param id increases in the order of submission
 * @param substation the owner of the point or record, or the recipient of the command
 * @param key the point or record number
 * @param value what a write stores: a point's value, or the digest of a record's data
 * @param digest identifies the payload of a write, which is unique in the history
 * @param expiryMicros the time after which the message must not be applied
 */
public record Call(
    long id,
    int group,
    String client,
    Kind kind,
    int substation,
    int key,
    long value,
    long digest,
    int payloadLength,
    long invokeMicros,
    long expiryMicros) {
  /** The operation. */
  public enum Kind {
    TELEMETRY,
    ALARM,
    RECORD_WRITE,
    COMMAND,
    MULTICAST,
    POINT_READ,
    RECORD_READ;

    public boolean isQuery() {
      return this == POINT_READ || this == RECORD_READ;
    }
  }
}
