package io.gridcast.wormhole.log;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.wormhole.HostState;
import io.gridcast.wormhole.WormholePorts;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;

/** The body of a control frame. */
sealed interface ControlMessage extends Encodable {
  /** What remains of a frame for records or a chunk, after the longest header. */
  int MAX_BODY_BYTES = WormholePorts.MAX_FRAME_BYTES - 104;

  /**
   * Sent to every peer at a low rate: liveness, the clock, and all that a cold start needs.
   *
   * @param coldCandidate whether a rule lets the sender form a term
   * @param stalled see {@link Prober#isStalled}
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
      HostState hostState,
      StoredPosition watermark,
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
      encoder.putByte(heardHostMask).put(hostState).put(watermark).put(earlierStored).put(last);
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

  /**
   * A vote for {@code candidateHost}, which counts while its log ends at {@code last}. A cold one
   * ends the sender's admission. Any other receiver takes it as a request to vote likewise.
   */
  record Vote(int candidateHost, boolean isCold, boolean isHandover, long term, LogPosition last)
      implements ControlMessage {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(2).putByte(candidateHost).putBoolean(isCold).putBoolean(isHandover);
      encoder.putLong(term).put(last);
    }
  }

  /**
   * Records, a commit notice or a heartbeat.
   *
   * @param termStartIndex the first record of the coordinator's term
   * @param admitIndex if not 0, the receiver is a voter once it has synced through this index
   * @param ackRequested whether the receiver must answer now, besides after each sync
   * @param isBusy whether the next frame follows within half of a heartbeat interval
   */
  record Append(
      long previousIndex,
      Digest previousHash,
      long commitIndex,
      long termStartIndex,
      long admitIndex,
      boolean ackRequested,
      boolean isBusy,
      List<LogRecord> records)
      implements ControlMessage {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(3).putLong(previousIndex).put(previousHash).putLong(commitIndex);
      encoder.putLong(termStartIndex).putLong(admitIndex).putBoolean(ackRequested);
      encoder.putBoolean(isBusy).putList(records);
    }
  }

  /**
   * A follower's state.
   *
   * @param nextIndex if not 0, the sender asks for the records from this index on
   * @param snapshotBytes how much it has of the snapshot that it is receiving
   */
  record Ack(long syncedIndex, long nextIndex, int snapshotBytes, boolean voter)
      implements ControlMessage {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(4).putLong(syncedIndex).putLong(nextIndex);
      encoder.putInt(snapshotBytes).putBoolean(voter);
    }
  }

  /** A voter has synced the log of its term through {@code syncedIndex}. See {@link AckSources}. */
  record PeerAck(long syncedIndex) implements ControlMessage {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(6).putLong(syncedIndex);
    }
  }

  record SnapshotChunk(long index, int totalBytes, int offset, byte[] bytes)
      implements ControlMessage {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(5).putLong(index).putInt(totalBytes).putInt(offset).putBytes(bytes);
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
   * @param coordinatorRoundTripNanos the sender's, or {@link AckSources#UNKNOWN_NANOS}
   * @param requestsAcks whether the receiver should send a {@link PeerAck} after each sync
   */
  record Ping(
      long sentAtNanos,
      long echoNanos,
      long quorumDelayNanos,
      int linkCount,
      long coordinatorRoundTripNanos,
      boolean requestsAcks)
      implements ControlMessage {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(8).putLong(sentAtNanos).putLong(echoNanos);
      encoder.putLong(quorumDelayNanos).putByte(linkCount);
      encoder.putLong(coordinatorRoundTripNanos).putBoolean(requestsAcks);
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
              HostState.readFrom(decoder),
              StoredPosition.readFrom(decoder),
              StoredPosition.readFrom(decoder),
              LogPosition.readFrom(decoder));
      case 2 ->
          new Vote(
              Thresholds.readSlot(decoder),
              decoder.getBoolean(),
              decoder.getBoolean(),
              decoder.getCounter(),
              LogPosition.readFrom(decoder));
      case 3 ->
          new Append(
              decoder.getCounter(),
              Digest.readFrom(decoder),
              decoder.getCounter(),
              decoder.getCounter(),
              decoder.getCounter(),
              decoder.getBoolean(),
              decoder.getBoolean(),
              decoder.getList(MAX_BODY_BYTES, LogRecord::readFrom));
      case 4 ->
          new Ack(
              decoder.getCounter(), decoder.getCounter(), decoder.getInt(), decoder.getBoolean());
      case 5 ->
          new SnapshotChunk(
              decoder.getCounter(),
              decoder.getInt(),
              decoder.getInt(),
              decoder.getBytes(MAX_BODY_BYTES));
      case 6 -> new PeerAck(decoder.getCounter());
      case 7 ->
          new Reports(decoder.getCounter(), decoder.getCounter(), decoder.getBytes(MAX_BODY_BYTES));
      case 8 ->
          new Ping(
              decoder.getLong(),
              decoder.getLong(),
              decoder.getCounter(),
              decoder.getByte(),
              decoder.getCounter(),
              decoder.getBoolean());
      case 10 ->
          new Suspicion(decoder.getCounter(), decoder.getBoolean(), LogPosition.readFrom(decoder));
      case 11 -> new ReportsLost(decoder.getCounter(), decoder.getCounter());
      default -> throw new MalformedDataException("unknown control message type=" + type);
    };
  }
}
