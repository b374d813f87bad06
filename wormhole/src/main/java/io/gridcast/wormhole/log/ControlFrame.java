package io.gridcast.wormhole.log;

import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Encodable;
import io.gridcast.wormhole.api.Encoder;

/** A message between two boots. One meant for an earlier boot of its receiver is ignored. */
record ControlFrame(
    long senderBootId,
    long receiverBootId,
    long senderTerm,
    long senderBranchId,
    ControlMessage message)
    implements Encodable {
  private static final int VERSION = 4;

  static ControlFrame readFrom(Decoder decoder) {
    decoder.expectVersion("control frame", VERSION);
    return new ControlFrame(
        decoder.getLong(),
        decoder.getLong(),
        decoder.getCounter(),
        decoder.getLong(),
        ControlMessage.readFrom(decoder));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder
        .putByte(VERSION)
        .putLong(senderBootId)
        .putLong(receiverBootId)
        .putLong(senderTerm)
        .putLong(senderBranchId)
        .put(message);
  }
}
