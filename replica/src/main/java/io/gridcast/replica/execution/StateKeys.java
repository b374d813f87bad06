package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.ClientIds;
import org.jspecify.annotations.Nullable;

/** The layout of the replicated state. The first byte of a key names its section. */
final class StateKeys {
  static final int STREAM = 3;
  static final int EVENT = 4;
  static final int APPLICATION = 5;
  static final int ROSTER = 6;
  static final int GROUP_USAGE = 8;
  static final int USAGE = 9;
  static final int TIMER = 16;
  static final int CLIENT = 1;
  static final int REPLY = 2;
  private static final int QUEUE = 10;

  static final byte[] METADATA = {0};
  static final byte[] TOTAL_USAGE = {GROUP_USAGE};
  static final byte[] ROUND = {11};
  static final byte[] HEAD_OUTCOMES = {12};

  /** Absent in a group that began with its shard. */
  static final byte[] ORIGIN = {13};

  static final byte[] ADOPTION = {14};

  /** Absent in a group that no placement has assigned. */
  static final byte[] OWNERSHIP = {14, 1};

  /** The time of the last activation of a version. Absent if the group has had none. */
  static final byte[] ACTIVATION = {14, 2};

  /** The group's first epoch that ended under the revised rules. Absent until then. */
  static final byte[] FIRST_EPOCH = {14, 3};

  /** See {@link Truncations}. Absent until the first under the revised rules. */
  static final byte[] TRUNCATIONS = {14, 4};

  /** See {@link AdoptionState#recordFounding}. Absent if the group began without an assignment. */
  static final byte[] FOUNDING = {14, 5};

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

  static byte[] getQueueKey(long number) {
    return new Encoder(9).putByte(QUEUE).putLong(number).toBytes();
  }

  static boolean isEventKey(byte[] key) {
    return key.length > 0 && key[0] == EVENT;
  }

  /** Returns whether a call may scan the section of {@code key}. */
  static boolean isScannable(byte[] key) {
    return key.length > 0 && (key[0] == APPLICATION || key[0] == EVENT);
  }

  /** Returns the first key after the section of {@code key}. */
  static byte[] getSectionEnd(byte[] key) {
    return new byte[] {(byte) (key[0] + 1)};
  }
}
