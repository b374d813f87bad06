package io.gridcast.monitoring.source;

import io.gridcast.monitoring.status.PlacementHistory;
import io.gridcast.provisioning.config.Waiver;
import java.util.List;

/**
 * The second message in the body of a host's status and history endpoints. It is separate from
 * {@link HostAnswer}, since a host of release 0.4.0 sends only that.
 */
public record HostDetails(int cell, int slot, PlacementHistory placements, List<Waiver> waivers) {}
