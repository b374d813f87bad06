package io.gridcast.protocol.transfer;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a group must offer to run a state.
 *
 * @param application the version of a verified application, or a digest of the grid application,
 *     which begins with 8 zero bytes
 * @param applicationBytes the part of the group's quota that is in use
 */
public record StateSummary(int stateVersion, Digest application, long applicationBytes)
    implements Encodable {
  /** The grid application as release 0.4.0 built it, with or without an extension. */
  public static final Digest GRID_APPLICATION = Digest.ZERO;

  /** Every later build of the grid application without an extension. */
  public static final Digest PLAIN_GRID_APPLICATION =
      identifyExtension(Digest.compute(new byte[0]));

  /** Returns the digest of every later build with the extension of {@code extensionDigest}. */
  public static Digest identifyExtension(Digest extensionDigest) {
    byte[] bytes = extensionDigest.encode();
    Arrays.fill(bytes, 0, Long.BYTES, (byte) 0);
    return Decoder.decode(bytes, Digest::readFrom);
  }

  /** Returns the digest of the grid application, with the extension of {@code extensionDigest}. */
  public static Digest identifyGrid(@Nullable Digest extensionDigest) {

    return extensionDigest == null ? PLAIN_GRID_APPLICATION : identifyExtension(extensionDigest);
  }

  public static StateSummary readFrom(Decoder decoder) {
    return new StateSummary(decoder.getByte(), Digest.readFrom(decoder), decoder.getCounter());
  }

  public boolean isGridApplication() {
    return application.equals(identifyExtension(application));
  }

  public boolean hasKnownExtension() {
    return isGridApplication()
        && !application.equals(GRID_APPLICATION)
        && !application.equals(PLAIN_GRID_APPLICATION);
  }

  public String formatApplication() {
    if (hasKnownExtension()) {
      return "grid+extension-"
          + application.toString().substring(2 * Long.BYTES, 2 * Long.BYTES + 12);
    } else if (isGridApplication()) {
      return application.equals(GRID_APPLICATION) ? "grid-0.4.0" : "grid";
    }
    return application.toString();
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putByte(stateVersion).put(application).putLong(applicationBytes);
  }
}
