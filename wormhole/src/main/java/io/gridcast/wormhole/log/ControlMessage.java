package io.gridcast.wormhole.log;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.wormhole.WormholePorts;
import java.util.ArrayList;
import java.util.List;

/** The body of a control frame. */
sealed interface ControlMessage extends Encodable {
  /** What remains of a frame for records or a chunk, after the longest header. */
  int MAX_BODY_BYTES = WormholePorts.MAX_FRAME_BYTES - 104;

  /**
   * Sent to every peer at a low rate: liveness, the clock, and all that a cold start needs.
   *
   * @param coldCandidate whether a rule lets the sender form a term
   * @param stalled see {@link CommitMonitor}
   * @param heardHostMask bit i is set if the sender has a recent probe from host i
   * @param syncedMicros see {@link WormholePorts#getSyncedMicros}
   * @param earlierStored what the sender had synced before its log was rolled back, if it was
   */
  record Probe(
      long wallMicros,
      long epochMicros,
      long cellMicros,
      long syncedMicros,
      boolean voter,
      boolean diskEmpty,
      boolean hasCoordinator,
      boolean forced,
      boolean syncingPromise,
      boolean coldCandidate,
      boolean halted,
      boolean syncHung,
      boolean stalled,
      int heardHostMask,
      Watermark watermark,
      StoredPosition earlierStored,
      LogPosition last)
      implements ControlMessage {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(0).putLong(wallMicros).putLong(epochMicros).putLong(cellMicros);
      encoder.putLong(syncedMicros).putBoolean(voter).putBoolean(diskEmpty);
      encoder.putBoolean(hasCoordinator).putBoolean(forced);
      encoder.putBoolean(syncingPromise).putBoolean(coldCandidate).putBoolean(halted);
      encoder.putBoolean(syncHung).putBoolean(stalled);
      encoder.putByte(heardHostMask).put(watermark).put(earlierStored).put(last);
    }
  }

  /**
   * A voter hears no coordinator. It changes no term, so a single host disturbs nobody.
   *
   * @param syncedIndex acknowledges the log of the sender's term to the other followers
   * @param isEligible whether the receivers may vote for the sender without a request
   */
  record Suspicion(long syncedIndex, boolean isEligible, LogPosition last)
      implements ControlMessage {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(10).putLong(syncedIndex).putBoolean(isEligible).put(last);
    }
  }

  /** Asks for a vote in {@code term}. A refusal is not answered. */
  record VoteRequest(boolean isCold, long term, LogPosition last) implements ControlMessage {
    Vote toVote() {
      return new Vote(isCold, term, last.hash());
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(1).putBoolean(isCold).putLong(term).put(last);
    }
  }

  /** A vote for the log that ends with {@code lastHash}. A cold one ends the sender's admission. */
  record Vote(boolean isCold, long term, Digest lastHash) implements ControlMessage {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(2).putBoolean(isCold).putLong(term).put(lastHash);
    }
  }

  /**
   * Records, a commit notice or a heartbeat.
   *
   * @param termStartIndex the first record of the coordinator's term
   * @param admitIndex if not 0, the receiver is a voter once it has synced through this index
   * @param ackRequested whether the receiver must answer now, besides after each sync
   */
  record Append(
      long previousIndex,
      Digest previousHash,
      long commitIndex,
      long termStartIndex,
      long admitIndex,
      boolean ackRequested,
      List<LogRecord> records)
      implements ControlMessage {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(3).putLong(previousIndex).put(previousHash).putLong(commitIndex);
      encoder.putLong(termStartIndex).putLong(admitIndex).putBoolean(ackRequested).putList(records);
    }
  }

  /**
   * If {@code matched}, the sender has synced the coordinator's log through {@code index}.
   * Otherwise it asks for the records after {@code index}.
   */
  record Ack(boolean matched, long index, boolean voter) implements ControlMessage {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(4).putBoolean(matched).putLong(index).putBoolean(voter);
    }
  }

  record SnapshotChunk(long index, Digest hash, int totalBytes, int offset, byte[] bytes)
      implements ControlMessage {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(5).putLong(index).put(hash).putInt(totalBytes).putInt(offset).putBytes(bytes);
    }
  }

  record SnapshotAck(long index, int receivedBytes) implements ControlMessage {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(6).putLong(index).putInt(receivedBytes);
    }
  }

  /**
   * Soft state for the coordinator's application. This leader's frames begin at {@code
   * firstNumber}.
   */
  record Reports(long firstNumber, long number, byte[] bytes) implements ControlMessage {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(7).putLong(firstNumber).putLong(number).putBytes(bytes);
    }
  }

  /** Asks for the reports from {@code startNumber} to before {@code endNumber}. */
  record ReportsLost(long startNumber, long endNumber) implements ControlMessage {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(11).putLong(startNumber).putLong(endNumber);
    }
  }

  /**
   * See {@link LinkMonitor}.
   *
   * @param echoNanos the last {@code sentAtNanos} from the receiver plus the time since it arrived,
   *     or 0
   * @param frameCount the frames sent to the receiver before this one
   * @param linkLoss the fraction of the receiver's frames that the sender missed
   * @param inboundLoss the mean of that over all the sender's links
   */
  record Ping(
      long sentAtNanos,
      long echoNanos,
      long frameCount,
      double linkLoss,
      double inboundLoss,
      long quorumDelayNanos,
      int linkCount)
      implements ControlMessage {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(8).putLong(sentAtNanos).putLong(echoNanos).putLong(frameCount);
      encoder
          .putLong(Double.doubleToLongBits(linkLoss))
          .putLong(Double.doubleToLongBits(inboundLoss));
      encoder.putLong(quorumDelayNanos).putByte(linkCount);
    }
  }

  /** Tells the receiver to campaign at once, if its log reaches {@code lastIndex}. */
  record Handover(long lastIndex, long quorumDelayNanos) implements ControlMessage {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(9).putLong(lastIndex).putLong(quorumDelayNanos);
    }
  }

  static ControlMessage readFrom(Decoder decoder) {
    int type = decoder.getByte();
    return switch (type) {
      case 0 ->
          new Probe(
              decoder.getLong(),
              decoder.getLong(),
              decoder.getLong(),
              decoder.getLong(),
              decoder.getBoolean(),
              decoder.getBoolean(),
              decoder.getBoolean(),
              decoder.getBoolean(),
              decoder.getBoolean(),
              decoder.getBoolean(),
              decoder.getBoolean(),
              decoder.getBoolean(),
              decoder.getBoolean(),
              decoder.getByte(),
              Watermark.readFrom(decoder),
              StoredPosition.readFrom(decoder),
              LogPosition.readFrom(decoder));
      case 1 ->
          new VoteRequest(
              decoder.getBoolean(), decoder.getCounter(), LogPosition.readFrom(decoder));
      case 2 -> new Vote(decoder.getBoolean(), decoder.getCounter(), Digest.readFrom(decoder));
      case 3 -> readAppend(decoder);
      case 4 -> new Ack(decoder.getBoolean(), decoder.getCounter(), decoder.getBoolean());
      case 5 ->
          new SnapshotChunk(
              decoder.getCounter(),
              Digest.readFrom(decoder),
              decoder.getInt(),
              decoder.getInt(),
              decoder.getBytes(MAX_BODY_BYTES));
      case 6 -> new SnapshotAck(decoder.getCounter(), decoder.getInt());
      case 7 ->
          new Reports(decoder.getCounter(), decoder.getCounter(), decoder.getBytes(MAX_BODY_BYTES));
      case 8 ->
          new Ping(
              decoder.getLong(),
              decoder.getLong(),
              decoder.getCounter(),
              Double.longBitsToDouble(decoder.getLong()),
              Double.longBitsToDouble(decoder.getLong()),
              decoder.getCounter(),
              decoder.getByte());
      case 9 -> new Handover(decoder.getCounter(), decoder.getCounter());
      case 10 ->
          new Suspicion(decoder.getCounter(), decoder.getBoolean(), LogPosition.readFrom(decoder));
      case 11 -> new ReportsLost(decoder.getCounter(), decoder.getCounter());
      default -> throw new MalformedDataException("unknown control message type=" + type);
    };
  }

  private static Append readAppend(Decoder decoder) {
    List<LogRecord> records = new ArrayList<>();
    Append append =
        new Append(
            decoder.getCounter(),
            Digest.readFrom(decoder),
            decoder.getCounter(),
            decoder.getCounter(),
            decoder.getCounter(),
            decoder.getBoolean(),
            records);
    int recordCount = decoder.getBoundedInt("recordCount", MAX_BODY_BYTES);
    Digest previousHash = append.previousHash();
    for (int offset = 1; offset <= recordCount; offset++) {
      LogRecord record = LogRecord.readFrom(decoder, append.previousIndex() + offset, previousHash);
      records.add(record);
      previousHash = record.computeHash();
    }
    return append;
  }
}
