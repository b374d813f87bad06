package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.List;

/**
 * The batch that stands for a {@link MemberRecord} in the log. Members vote for its digest.
 *
 * @param subject what the record decides: for the kinds of execution, the index of a round
 * @param chunkDigests name the body's full chunks, each of which is stored and fetched like a batch
 * @param tail the rest of the body, which is usually all of it
 */
public record RecordHeader(
    int group, Kind kind, long subject, List<Digest> chunkDigests, byte[] tail)
    implements Encodable {
  public static final int CHUNK_BYTES = 256 * 1024;
  public static final int MAX_CHUNKS = 40;

  /** Neither a request nor a proposal starts with this byte. */
  private static final int VERSION = 0x83;

  private static final Kind[] KINDS = Kind.values();

  /** The meaning of the body. */
  public enum Kind {
    /** The effects of the round's first calls. */
    RESULT,
    /** Empty. It halves the round, or rejects its only call. */
    TIMEOUT,
    /** The sender whose calls are refused for a while. */
    THROTTLE,
    /** The result of a step of compaction. The body names that step, and the subject is 0. */
    COMPACTION,
    /** Empty. It makes a checkpoint due, if the subject is the index of the shard's last one. */
    CHECKPOINT,
    /** A snapshot that becomes the state of an empty group. The subject is its move, or 0. */
    ADOPT,
    /** Empty. It fires the timers that are due at its entry, if the subject is the group's. */
    TIMER,
    /**
     * A signed placement. The header's group is the shard's id. The subject is the highest id of a
     * move whose group may begin with the shard's first such record.
     */
    PLACEMENT,
    /** Empty. It shows that an idle shard can commit. The subject is the shard's last index. */
    HEARTBEAT
  }

  public static boolean isRecord(byte[] batch) {
    return batch.length > 0 && batch[0] == (byte) VERSION;
  }

  public static RecordHeader readFrom(Decoder decoder) {
    decoder.expectVersion("record", VERSION);
    return new RecordHeader(
        decoder.getBoundedInt("group", Integer.MAX_VALUE),
        decoder.getEnum(KINDS),
        decoder.getCounter(),
        decoder.getList(MAX_CHUNKS, Digest::readFrom),
        decoder.getBytes(CHUNK_BYTES - 1));
  }

  @Override
  public byte[] encode() {
    int fixedBytes = 2 + Long.BYTES + 3 * Integer.BYTES;
    return new Encoder(fixedBytes + chunkDigests.size() * Digest.BYTES + tail.length)
        .put(this)
        .toBytes();
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putByte(VERSION).putInt(group).putEnum(kind).putLong(subject);
    encoder.putList(chunkDigests).putBytes(tail);
  }
}
