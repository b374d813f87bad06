package io.gridcast.protocol.transfer;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * What a group must offer to run a state.
 *
 * @param application the version of a verified application, or {@link #GRID_APPLICATION}
 * @param applicationBytes the part of the group's quota that is in use
 */
public record StateSummary(int stateVersion, Digest application, long applicationBytes)
    implements Encodable {
  /** Stands for every build of the release's own application, which the state version covers. */
  public static final Digest GRID_APPLICATION = Digest.ZERO;

  public static StateSummary readFrom(Decoder decoder) {
    return new StateSummary(decoder.getByte(), Digest.readFrom(decoder), decoder.getCounter());
  }

  public String formatApplication() {
    return application.equals(GRID_APPLICATION) ? "grid" : application.toString();
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putByte(stateVersion).put(application).putLong(applicationBytes);
  }
}
