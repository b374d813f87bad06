package io.gridcast.monitoring.status;

import io.gridcast.protocol.transfer.Ownership;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.replica.GroupCounters;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The layouts of a host's file of counters. A host keeps its launcher of release 0.4.0 until it
 * restarts. The records are public for the reflective codec.
 */
public final class HostCountersFile {
  /** Release 0.4.0 begins with a count, so it and {@link ReleasedContent} reject this value. */
  private static final long LAYOUT_MARKER = -1;

  private static final String NAME = "counters";
  private static final StatusFile<Content> FILE =
      new StatusFile<>(NAME, Content.class, new Content(0, HostCounters.EMPTY));
  private static final StatusFile<ReleasedContent> RELEASED_FILE =
      new StatusFile<>(NAME, ReleasedContent.class, new ReleasedContent(Map.of()));

  /** The file of this release. */
  public record Content(long layoutMarker, HostCounters counters) {}

  /** The file of release 0.4.0. */
  public record ReleasedContent(Map<ReplicaEndpoint, List<ReleasedCounters>> countersByEndpoint) {}

  /** The {@link GroupCounters} of release 0.4.0. */
  public record ReleasedCounters(
      int group,
      long appliedMessages,
      long lateRequests,
      long latencyP50Micros,
      long latencyP99Micros,
      long stateBytes,
      String failure) {
    GroupCounters toGroupCounters() {
      return new GroupCounters(
          group,
          appliedMessages,
          lateRequests,
          latencyP50Micros,
          latencyP99Micros,
          stateBytes,
          failure,
          Ownership.State.ABSENT,
          false);
    }
  }

  private HostCountersFile() {}

  static void writeCounters(HostBundle bundle, HostCounters counters) throws IOException {
    FILE.writeValue(bundle, new Content(LAYOUT_MARKER, counters));
  }

  static HostCounters readCounters(HostBundle bundle) {
    Content content = FILE.readValue(bundle);
    if (content.layoutMarker() == LAYOUT_MARKER) {
      return content.counters();
    }
    Map<ReplicaEndpoint, List<GroupCounters>> countersByEndpoint = new HashMap<>();
    RELEASED_FILE
        .readValue(bundle)
        .countersByEndpoint()
        .forEach(
            (endpoint, groups) ->
                countersByEndpoint.put(
                    endpoint, groups.stream().map(ReleasedCounters::toGroupCounters).toList()));
    return new HostCounters(countersByEndpoint);
  }
}
