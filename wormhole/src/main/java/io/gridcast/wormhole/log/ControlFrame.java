package io.gridcast.wormhole.log;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/** A message between two boots. One meant for an earlier boot of its receiver is ignored. */
record ControlFrame(
    long senderBootId,
    long receiverBootId,
    long senderTerm,
    long senderBranchId,
    ControlMessage message)
    implements Encodable {
  private static final int VERSION = 6;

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
