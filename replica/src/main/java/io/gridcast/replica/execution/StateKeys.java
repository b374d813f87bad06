package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.ClientIds;
import io.gridcast.replica.execution.session.ClientRecord;
import io.gridcast.replica.execution.stream.StreamKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The layout of the replicated state. The first byte of a key names its section. */
@SuppressWarnings("MutablePublicArray") // The store takes keys as arrays, and changes none.
public final class StateKeys {
  public static final int STREAM = 3;
  public static final int EVENT = 4;
  public static final int APPLICATION = 5;
  public static final int ROSTER = 6;
  public static final int GROUP_USAGE = 8;
  public static final int USAGE = 9;
  public static final int TIMER = 16;
  public static final int CLIENT = 1;
  public static final int REPLY = 2;
  private static final int QUEUE = 10;

  public static final byte[] METADATA = {0};
  public static final byte[] TOTAL_USAGE = {GROUP_USAGE};
  public static final byte[] ROUND = {11};
  public static final byte[] HEAD_OUTCOMES = {12};

  /** Absent in a group that began with its shard. */
  public static final byte[] ORIGIN = {13};

  public static final byte[] ADOPTION = {14};

  /** Absent in a group that no placement has assigned. */
  public static final byte[] OWNERSHIP = {14, 1};

  /** The time of the last activation of a version. Absent if the group has had none. */
  public static final byte[] ACTIVATION = {14, 2};

  /** The group's first epoch that has ended. Absent until then. */
  public static final byte[] FIRST_EPOCH = {14, 3};

  /** See {@link Truncations}. Absent until the first. */
  public static final byte[] TRUNCATIONS = {14, 4};

  /** See {@link AdoptionState#recordFounding}. Absent if the group began without an assignment. */
  public static final byte[] FOUNDING = {14, 5};

  /** The small sections, which are read where no work can be repeated after a cache miss. */
  public static final List<Integer> RESIDENT_SECTIONS =
      List.of(
          CLIENT, REPLY, STREAM, ROSTER, GROUP_USAGE, USAGE, (int) ORIGIN[0], (int) ADOPTION[0]);

  private StateKeys() {}

  public static byte[] getClientKey(ClientId client) {
    return ClientIds.write(new Encoder(6).putByte(CLIENT), client).toBytes();
  }

  public static byte[] getRosterKey(ClientId client) {
    return ClientIds.write(new Encoder(6).putByte(ROSTER), client).toBytes();
  }

  public static byte[] getReplyKey(ClientId client, ClientRecord.Session session, int replyIndex) {
    return ClientIds.write(new Encoder(23).putByte(REPLY), client)
        .putLong(session.generation)
        .putLong(session.id)
        .putByte(replyIndex)
        .toBytes();
  }

  /** {@code sender} is null for the usage of views. */
  public static byte[] getUsageKey(@Nullable ClientId sender) {
    Encoder encoder = new Encoder(6).putByte(USAGE);
    return (sender == null ? encoder : ClientIds.write(encoder, sender)).toBytes();
  }

  public static byte[] getStreamKey(StreamKey stream) {
    return new Encoder(7).putByte(STREAM).put(stream).toBytes();
  }

  public static byte[] getEventKey(StreamKey stream, long sequence) {
    return new Encoder(15).putByte(EVENT).put(stream).putLong(sequence).toBytes();
  }

  public static byte[] getApplicationKey(byte[] key) {
    byte[] storeKey = new byte[1 + key.length];
    storeKey[0] = APPLICATION;
    System.arraycopy(key, 0, storeKey, 1, key.length);
    return storeKey;
  }

  public static byte[] getQueueKey(long number) {
    return new Encoder(9).putByte(QUEUE).putLong(number).toBytes();
  }

  public static boolean isEventKey(byte[] key) {
    return key.length > 0 && key[0] == EVENT;
  }

  /** Returns whether a call may scan the section of {@code key}. */
  public static boolean isScannable(byte[] key) {
    return key.length > 0 && (key[0] == APPLICATION || key[0] == EVENT);
  }

  /** Returns the first key after the section of {@code key}. */
  public static byte[] getSectionEnd(byte[] key) {
    return new byte[] {(byte) (key[0] + 1)};
  }
}
