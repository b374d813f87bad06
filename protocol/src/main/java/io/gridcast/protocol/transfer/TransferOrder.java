package io.gridcast.protocol.transfer;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a {@code TRANSFER} operation. Each member that applies it opens or renews a
 * transfer for the sender's key, so the sender repeats it until it is done.
 *
 * @param transferId a random number, so that no answer to an earlier transfer matches
 * @param snapshot the state to adopt; null in the steps of an export
 * @param moveId the id of the move that the order belongs to, or 0
 */
public record TransferOrder(
    Step step, long transferId, @Nullable GroupSnapshot snapshot, long moveId)
    implements Encodable {
  /** What the members do. */
  public enum Step {
    /** Retain and serve the first committed checkpoint that covers this operation. */
    EXPORT,
    /** Nothing. Like the next two, it is refused if the group cannot adopt the snapshot. */
    CHECK,
    /** Fetch, verify and sync the snapshot's files. */
    STAGE,
    /** The same, and then vote for the {@code ADOPT} record. */
    ADOPT,
    /** Close the transfer, if it is open. */
    END,
    /** Stop serving the group for good, if its last assignment is this move. Then export. */
    FREEZE,
    /** Permit the deletion of the data that this move has frozen. */
    RELEASE
  }

  public TransferOrder(Step step, long transferId, @Nullable GroupSnapshot snapshot) {
    this(step, transferId, snapshot, 0);
  }

  /** A release opens no transfer, so its {@code transferId} names its shard. */
  public static TransferOrder createRelease(long moveId, int shard) {
    return new TransferOrder(Step.RELEASE, shard + 1L, null, moveId);
  }

  /**
   * Reads the roster after the administrator with {@code afterIndex}, which is positive. Unlike
   * {@code LIST_ROSTER}, an order applies in a paused group. Release 0.4.0 answers without entries.
   */
  public static TransferOrder createRosterQuery(int afterIndex) {
    return new TransferOrder(Step.END, 0, null, afterIndex);
  }

  /** Returns the client after which a roster query begins, or null for any other order. */
  public @Nullable ClientId findRosterStart() {
    return step == Step.END && moveId > 0 && moveId <= Integer.MAX_VALUE
        ? new ClientId(Role.ADMINISTRATOR, (int) moveId)
        : null;
  }

  /** Release 0.4.0 names no shard. It releases only once the target has a checkpoint. */
  public boolean permitsRelease(int shard) {
    return step == Step.RELEASE && (transferId == 0 || transferId == shard + 1L);
  }

  /** Returns whether the order in {@code payload} is a step of an export, and changes no state. */
  public static boolean isReadOnly(byte[] payload) {
    return payload.length > 0
        && (payload[0] == Step.EXPORT.ordinal() || payload[0] == Step.END.ordinal());
  }

  public static TransferOrder readFrom(Decoder decoder) {
    Step step = decoder.getEnum(Step.values());
    return new TransferOrder(
        step,
        decoder.getLong(),
        step == Step.CHECK || step == Step.STAGE || step == Step.ADOPT
            ? GroupSnapshot.readFrom(decoder)
            : null,
        decoder.getCounter());
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putEnum(step).putLong(transferId);
    if (snapshot != null) {
      encoder.put(snapshot);
    }
    encoder.putLong(moveId);
  }
}
