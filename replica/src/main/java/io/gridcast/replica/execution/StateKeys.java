package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.ClientIds;
import org.jspecify.annotations.Nullable;

/** The layout of the replicated state. The first byte of a key names its section. */
final class StateKeys {
  static final byte[] METADATA = {0};
  static final byte[] TOTAL_USAGE = {8};

  private static final int CLIENT = 1;
  private static final int REPLY = 2;
  private static final int STREAM = 3;
  private static final int EVENT = 4;
  private static final int APPLICATION = 5;
  private static final int ROSTER = 6;
  private static final int USAGE = 9;

  private StateKeys() {}

  static byte[] getClientKey(ClientId client) {
    return ClientIds.write(new Encoder(6).putByte(CLIENT), client).toBytes();
  }

  static byte[] getRosterKey(ClientId client) {
    return ClientIds.write(new Encoder(6).putByte(ROSTER), client).toBytes();
  }

  static byte[] getReplyKey(ClientId client, ClientRecord.Session session, int replyIndex) {
    return ClientIds.write(new Encoder(23).putByte(REPLY), client)
        .putLong(session.generation)
        .putLong(session.id)
        .putByte(replyIndex)
        .toBytes();
  }

  /** {@code sender} is null for the usage of views. */
  static byte[] getUsageKey(@Nullable ClientId sender) {
    Encoder encoder = new Encoder(6).putByte(USAGE);
    return (sender == null ? encoder : ClientIds.write(encoder, sender)).toBytes();
  }

  static byte[] getStreamKey(StreamKey stream) {
    return new Encoder(7).putByte(STREAM).put(stream).toBytes();
  }

  static byte[] getEventKey(StreamKey stream, long sequence) {
    return new Encoder(15).putByte(EVENT).put(stream).putLong(sequence).toBytes();
  }

  static byte[] getApplicationKey(byte[] key) {
    byte[] storeKey = new byte[1 + key.length];
    storeKey[0] = APPLICATION;
    System.arraycopy(key, 0, storeKey, 1, key.length);
    return storeKey;
  }
}
