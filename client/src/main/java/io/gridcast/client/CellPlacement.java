package io.gridcast.client;

import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.Placement;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.Verifier;
import org.jspecify.annotations.Nullable;

/** The newest verified placement of one cell. The cores of one thread may share it. */
final class CellPlacement {
  private final VerificationKey authorityKey;
  private final Verifier verifier;
  private @Nullable Placement placement;

  CellPlacement(VerificationKey authorityKey, Verifier verifier) {
    this.authorityKey = authorityKey;
    this.verifier = verifier;
  }

  @Nullable Placement findPlacement() {
    return placement;
  }

  long getVersion() {
    return placement == null ? Placement.NO_VERSION : placement.version();
  }

  /**
   * Adopts {@code candidate} if it is newer. Any other costs no signature check.
   *
   * @throws MalformedDataException if it is forged, or of another cell than that of {@code group}
   */
  void acceptPlacement(Placement candidate, int group) {
    if (candidate.version() <= getVersion()) {
      return;
    }
    if (candidate.findShardOfGroup(group) == null
        || !candidate.isIssuedBy(authorityKey, verifier)) {
      throw new MalformedDataException(
          "invalid placement with version=" + candidate.version() + " for group=" + group);
    }
    placement = candidate;
  }
}
