package io.gridcast.client.internal.link;

import io.gridcast.protocol.Limits;
import io.gridcast.protocol.VersionMismatch;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Explains why the replicas refuse the hello, if 3 of them do so in the same way. */
final class HelloRefusals {
  static final int NOT_REFUSED = -1;

  /** Replicas of this version close the link without naming theirs. */
  static final int LAST_SILENT_VERSION = 4;

  private HelloRefusals() {}

  static @Nullable String describeRefusal(ReplicaLink[] links) {
    for (ReplicaLink link : links) {
      int version = link.refusingVersion;
      long count = Arrays.stream(links).filter(other -> other.refusingVersion == version).count();
      if (version != NOT_REFUSED && count >= Thresholds.MATCHING_COPIES) {
        String mismatch = VersionMismatch.formatMismatch(Limits.PROTOCOL_VERSION, version);
        return version == LAST_SILENT_VERSION
            ? "the replicas close the connection: they do not accept the bundle, or " + mismatch
            : mismatch;
      }
    }
    return null;
  }
}
