package io.gridcast.wormhole.core;

import static io.gridcast.wormhole.api.Thresholds.readSlot;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.ArrayList;
import java.util.List;

/**
 * An input of {@link CellState}, or a report to the coordinator. Each command names the state that
 * it was made for, and has no effect in any other, so a late or repeated one is harmless.
 */
sealed interface Command extends Encodable {
  /** A command for one shard. */
  sealed interface ShardCommand extends Command {
    int shard();
  }

  /** A command that has an effect only while that incarnation runs. */
  sealed interface IncarnationCommand extends ShardCommand {
    int slot();

    long incarnation();
  }

  /** From a host it is its replica's vote; in the log it is a quorum's. */
  record Batch(int shard, long voteEpoch, Digest digest) implements ShardCommand {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(0).putInt(shard).putLong(voteEpoch).put(digest);
    }
  }

  /**
   * An unknown time passed before {@code epochMicros}.
   *
   * @param isForced whether the record's cold start is forced, so that entries may be lost
   * @param mayKeepQuorum whether a quorum of replicas may outlive that cold start
   */
  record BeginEpoch(long epochMicros, boolean isForced, boolean mayKeepQuorum) implements Command {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(32).putLong(epochMicros).putBoolean(isForced).putBoolean(mayKeepQuorum);
    }
  }

  /**
   * In the record of a cold start: leaves the outage out of the ages of the replicas that it ended.
   *
   * @param maxIdleMicros the longest that a running cell appends no record
   */
  record ResumeSchedule(long maxIdleMicros) implements Command {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(33).putLong(maxIdleMicros);
    }
  }

  record CommitCheckpoint(int shard, long viewNumber, Checkpoint checkpoint)
      implements ShardCommand {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(1).putInt(shard).putLong(viewNumber).put(checkpoint);
    }
  }

  /** Ends the incarnation on {@code endpoint}, and lets the boot {@code bootId} start another. */
  record Launch(int shard, int slot, int endpoint, long lastIncarnation, long bootId)
      implements ShardCommand {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(2).putInt(shard).putByte(slot).putByte(endpoint);
      encoder.putLong(lastIncarnation).putLong(bootId);
    }
  }

  /** Unless {@code isWipeDeferred}, it proves that the host has done a pending wipe. */
  record Join(
      int shard,
      int slot,
      long incarnation,
      VerificationKey key,
      long settings,
      boolean isWipeDeferred)
      implements IncarnationCommand {
    @Override
    public void writeTo(Encoder encoder) {
      encoder
          .putByte(isWipeDeferred ? 52 : 3)
          .putInt(shard)
          .putByte(slot)
          .putLong(incarnation)
          .put(key)
          .putLong(settings);
    }
  }

  /** Records a joiner's sync: a successor replaces its predecessor, and any other is a member. */
  record Admit(int shard, int slot, long incarnation, long syncedIndex)
      implements IncarnationCommand {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(4).putInt(shard).putByte(slot).putLong(incarnation).putLong(syncedIndex);
    }
  }

  /** Why an incarnation ended. */
  enum StopCause {
    CRASHED,
    HOST_RESTARTED,
    HOST_UNREACHABLE,
    IMAGE_REFUSED,
    FELL_BEHIND,
    JOIN_TIMEOUT,
    REBUILD,
    /** An exit that is no evidence against the replica. */
    DISK_FULL,
    REPLAY,
    /** Its successor was ready. */
    SWAPPED,
    EXPOSURE_BOUND,
    MALFORMED_CALL,
    /** See {@link DataRecovery}. */
    DATA_RECOVERY
  }

  record Stop(int shard, int slot, long incarnation, StopCause cause)
      implements IncarnationCommand {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(5).putInt(shard).putByte(slot).putLong(incarnation).putEnum(cause);
    }
  }

  record MarkSuspect(int shard, int slot, long incarnation, AccusationReason reason)
      implements ShardCommand {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(6).putInt(shard).putByte(slot).putLong(incarnation).putEnum(reason);
    }
  }

  record MarkOverdue(int shard, int slot, long deadlineStartMicros) implements ShardCommand {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(7).putInt(shard).putByte(slot).putLong(deadlineStartMicros);
    }
  }

  record OrderRebuild(int shard, int slot, long orderCount) implements ShardCommand {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(8).putInt(shard).putByte(slot).putLong(orderCount);
    }
  }

  /**
   * Gives the slot a successor, unless it has one and {@code kind} is not an operator's order.
   *
   * @param viewNumber the view in which the scheduler counted the other members
   * @param removesFirst whether the slot's instance leaves now, before its successor is ready
   * @param turnMicros the planned turn that this uses up, or 0
   * @param shardRefillMicros when the shard's budget for reactive rebuilds is full again
   * @param cellRefillMicros the same for the cell's budget
   */
  record Rebuild(
      int shard,
      int slot,
      long viewNumber,
      RebuildKind kind,
      boolean removesFirst,
      long turnMicros,
      long shardRefillMicros,
      long cellRefillMicros)
      implements ShardCommand {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(9).putInt(shard).putByte(slot).putLong(viewNumber).putEnum(kind);
      encoder.putBoolean(removesFirst).putLong(turnMicros);
      encoder.putLong(shardRefillMicros).putLong(cellRefillMicros);
    }
  }

  /** A host's latest votes and accusations. It never enters the log. */
  record MemberReport(
      int shard,
      long incarnation,
      List<Checkpoint> checkpoints,
      List<WormholeCall.Accusation> accusations,
      List<WormholeCall.FirstPlacement> placementVotes)
      implements ShardCommand {
    @Override
    public void writeTo(Encoder encoder) {
      encoder
          .putByte(12)
          .putInt(shard)
          .putLong(incarnation)
          .putList(checkpoints)
          .putList(accusations)
          .putList(placementVotes);
    }
  }

  /** A quorum's vote. Only the first of a cell has an effect. */
  record SetFirstPlacement(WormholeCall.FirstPlacement placement) implements Command {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(60).put(placement);
    }
  }

  /** A report that the sending host's replica contradicted the checkpoint of {@code location}. */
  record Contradiction(int shard, String location) implements ShardCommand {
    @Override
    public void writeTo(Encoder encoder) {
      Rollout.putText(encoder.putByte(40).putInt(shard), location);
    }
  }

  /** Changes nothing. Its commit proves to one boot that a quorum round began after its request. */
  record Barrier(long bootId, long number) implements Command {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(13).putLong(bootId).putLong(number);
    }
  }

  /** Asks every host to check {@code image}. The first one of a cell pins it at once. */
  record ProposePin(long pinCount, Image image, boolean ignoresFailures) implements Command {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(14).putLong(pinCount).put(image).putBoolean(ignoresFailures);
    }
  }

  /** A host's answer to the proposed pin. {@code error} is empty if it can start the image. */
  record ImageChecked(long pinCount, int host, String error) implements Command {
    @Override
    public void writeTo(Encoder encoder) {
      Rollout.putText(encoder.putByte(15).putLong(pinCount).putByte(host), error);
    }
  }

  record CommitPin(long pinCount) implements Command {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(16).putLong(pinCount);
    }
  }

  /** Activates the pinned image's application, if {@link Rollout#canActivate} still holds. */
  record Activate(int shard) implements ShardCommand {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(17).putInt(shard);
    }
  }

  record SetProgress(int shard, int slot, long incarnation, Progress progress, long stateBytes)
      implements IncarnationCommand {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(18).putInt(shard).putByte(slot).putLong(incarnation).putEnum(progress);
      encoder.putLong(stateBytes);
    }
  }

  /** Correct members disagree on the checkpoint that follows {@code checkpointIndex}. */
  record MarkDiverged(int shard, long checkpointIndex, String evidence) implements ShardCommand {
    @Override
    public void writeTo(Encoder encoder) {
      Rollout.putText(encoder.putByte(24).putInt(shard).putLong(checkpointIndex), evidence);
    }
  }

  /**
   * Restarts every slot, to apply all entries after {@code checkpointIndex} with {@code version}.
   */
  record Replay(int shard, long checkpointIndex, Digest version) implements ShardCommand {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(25).putInt(shard).putLong(checkpointIndex).put(version);
    }
  }

  /** See {@link WormholeCall.MissingData}. */
  record SetMissingIndex(int shard, int slot, long incarnation, long missingIndex)
      implements IncarnationCommand {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(50).putInt(shard).putByte(slot).putLong(incarnation).putLong(missingIndex);
    }
  }

  /** An operator's order to go on without the entry or the checkpoint at {@code missingIndex}. */
  record RecoverData(int shard, long viewNumber, long missingIndex) implements ShardCommand {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(51).putInt(shard).putLong(viewNumber).putLong(missingIndex);
    }
  }

  /** The measured rate at which {@code host} can receive and store state. */
  record SetTransferRate(int host, long bytesPerSecond) implements Command {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(26).putByte(host).putLong(bytesPerSecond);
    }
  }

  /** Reads commands that follow each other without a count. */
  static List<Command> decodeAll(byte[] bytes) {
    Decoder decoder = new Decoder(bytes);
    List<Command> commands = new ArrayList<>();
    while (decoder.getRemaining() > 0) {
      commands.add(readFrom(decoder));
    }
    return commands;
  }

  static WormholeCall.FirstPlacement readFirstPlacement(Decoder decoder) {
    return readCall(decoder, WormholeCall.FirstPlacement.class);
  }

  private static <T extends WormholeCall> T readCall(Decoder decoder, Class<T> type) {
    WormholeCall call = WormholeCall.readFrom(decoder);
    if (!type.isInstance(call)) {
      throw new MalformedDataException("call=" + call + ", expected " + type.getSimpleName());
    }
    return type.cast(call);
  }

  private static Command readFrom(Decoder in) {
    int type = in.getByte();
    return switch (type) {
      case 0 -> new Batch(in.getInt(), in.getLong(), Digest.readFrom(in));
      case 1 -> new CommitCheckpoint(in.getInt(), in.getLong(), Checkpoint.readFrom(in));
      case 2 -> new Launch(in.getInt(), readSlot(in), in.getByte(), in.getLong(), in.getLong());
      case 3, 52 ->
          new Join(
              in.getInt(),
              readSlot(in),
              in.getLong(),
              VerificationKey.readFrom(in),
              in.getLong(),
              type == 52);
      case 4 -> new Admit(in.getInt(), readSlot(in), in.getLong(), in.getLong());
      case 5 -> new Stop(in.getInt(), readSlot(in), in.getLong(), in.getEnum(StopCause.values()));
      case 6 ->
          new MarkSuspect(
              in.getInt(), readSlot(in), in.getLong(), in.getEnum(AccusationReason.values()));
      case 7 -> new MarkOverdue(in.getInt(), readSlot(in), in.getLong());
      case 8 -> new OrderRebuild(in.getInt(), readSlot(in), in.getLong());
      case 9 ->
          new Rebuild(
              in.getInt(),
              readSlot(in),
              in.getLong(),
              in.getEnum(RebuildKind.values()),
              in.getBoolean(),
              in.getLong(),
              in.getLong(),
              in.getLong());
      case 40 -> new Contradiction(in.getInt(), Rollout.getText(in));
      case 12 ->
          new MemberReport(
              in.getInt(),
              in.getLong(),
              in.getList(Budgets.CHECKPOINT_WINDOW, Checkpoint::readFrom),
              in.getList(
                  Thresholds.SLOT_COUNT,
                  element -> readCall(element, WormholeCall.Accusation.class)),
              in.getList(1, Command::readFirstPlacement));
      case 13 -> new Barrier(in.getLong(), in.getLong());
      case 14 -> new ProposePin(in.getLong(), Image.readFrom(in), in.getBoolean());
      case 15 -> new ImageChecked(in.getLong(), readSlot(in), Rollout.getText(in));
      case 16 -> new CommitPin(in.getLong());
      case 17 -> new Activate(in.getInt());
      case 18 ->
          new SetProgress(
              in.getInt(), readSlot(in), in.getLong(), in.getEnum(Progress.values()), in.getLong());
      case 24 -> new MarkDiverged(in.getInt(), in.getLong(), Rollout.getText(in));
      case 25 -> new Replay(in.getInt(), in.getLong(), Digest.readFrom(in));
      case 26 -> new SetTransferRate(readSlot(in), in.getLong());
      case 32 -> new BeginEpoch(in.getCounter(), in.getBoolean(), in.getBoolean());
      case 33 -> new ResumeSchedule(in.getCounter());
      case 50 -> new SetMissingIndex(in.getInt(), readSlot(in), in.getLong(), in.getCounter());
      case 51 -> new RecoverData(in.getInt(), in.getLong(), in.getCounter());
      case 60 -> new SetFirstPlacement(readFirstPlacement(in));
      default -> throw new MalformedDataException("unknown command type=" + type);
    };
  }
}
