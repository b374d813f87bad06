package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * An accepted command, without its attachment.
 *
 * @param claimed whether the substation has been granted a {@link CommandClaim} in the current
 *     history; see {@link #mayBeClaimed}
 * @param result the substation's report, or null if there is none yet
 * @param refusal why no claim is granted, after a tag, a cancellation or a failed validation;
 *     otherwise empty
 */
public record CommandState(
    GridEvent.CommandIssued issued, boolean claimed, @Nullable CommandResult result, String refusal)
    implements Encodable {
  // The byte after the command. The refusal follows REFUSED_CODE.
  private static final int WAITING_CODE = 0;
  private static final int CLAIMED_CODE = 1;
  private static final int REFUSED_CODE = 2;

  public CommandState {
    if (!refusal.isEmpty()) {
      GridFormat.checkText("refusal", refusal, claimed ? 0 : CommandResult.MAX_DETAIL_BYTES);
    }
  }

  /** Creates the state of a command that is not refused. */
  public CommandState(
      GridEvent.CommandIssued issued, boolean claimed, @Nullable CommandResult result) {
    this(issued, claimed, result, "");
  }

  /**
   * Returns whether a claim may have been granted. A restore, a truncation and a forced start can
   * withdraw a claim, so that holds for a command from before {@code epochMicros}, unless it has a
   * refusal or a definite result.
   */
  public boolean mayBeClaimed(long epochMicros) {
    return claimed
        || (refusal.isEmpty()
            && (result == null || result.status() == CommandResult.Status.UNKNOWN)
            && issued.computeIssuedMicros() < epochMicros);
  }

  public static CommandState readFrom(Decoder decoder) {
    GridFormat.checkVersion(decoder);
    GridEvent.CommandIssued issued = GridEvent.CommandIssued.readBody(decoder);
    int claimCode = decoder.getByte();
    GridFormat.checkRange("claimCode", claimCode, WAITING_CODE, REFUSED_CODE);
    String refusal = "";
    if (claimCode == REFUSED_CODE) {
      refusal = GridFormat.getRefusal(decoder);
    }
    return new CommandState(
        issued,
        claimCode == CLAIMED_CODE,
        decoder.getBoolean() ? NestedUpdates.read(decoder, CommandResult.class) : null,
        refusal);
  }

  @Override
  public void writeTo(Encoder encoder) {
    issued.writeBody(GridFormat.putVersion(encoder));
    if (refusal.isEmpty()) {
      encoder.putByte(claimed ? CLAIMED_CODE : WAITING_CODE);
    } else {
      GridFormat.putRefusal(encoder.putByte(REFUSED_CODE), refusal);
    }
    encoder.putBoolean(result != null);
    if (result != null) {
      NestedUpdates.write(encoder, result);
    }
  }
}
