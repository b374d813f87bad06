package io.gridcast.json;

import io.gridcast.protocol.StreamId;

/** What users call the streams. */
public enum StreamName {
  GROUP(StreamId.GROUP),
  ALARMS(StreamId.ROLE),
  OUTBOX(StreamId.OUTBOX);

  private final StreamId id;

  StreamName(StreamId id) {
    this.id = id;
  }

  public StreamId getId() {
    return id;
  }
}
