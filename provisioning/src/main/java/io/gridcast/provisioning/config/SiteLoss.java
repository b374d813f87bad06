package io.gridcast.provisioning.config;

import io.gridcast.wormhole.api.Thresholds;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the loss of one site leaves of one cell.
 *
 * @param hostCount the cell's hosts in the site
 * @param memberCount the working members in the other sites, in the shard with the fewest
 */
public record SiteLoss(int cell, String site, int hostCount, int memberCount) {
  /** Returns the loss of each site from each cell, while all hosts work. */
  public static List<SiteLoss> listPlannedLosses(Inventory inventory) {
    return IntStream.range(0, inventory.getCellCount())
        .boxed()
        .flatMap(
            cell ->
                inventory.getSiteSlots(cell).entrySet().stream()
                    .map(
                        site ->
                            new SiteLoss(
                                cell,
                                site.getKey(),
                                site.getValue().size(),
                                Thresholds.SLOT_COUNT - site.getValue().size())))
        .toList();
  }

  public boolean stopsCell() {
    return memberCount < Thresholds.QUORUM;
  }

  /** Returns how many more members may then fail or turn hostile. */
  public int getTolerableFaultCount() {
    return Math.max(0, memberCount - Thresholds.QUORUM);
  }

  /** Describes a shard that has {@code memberCount} working members. */
  public static String describeOutcome(int memberCount) {
    if (memberCount < Thresholds.QUORUM) {
      return "service stops, but no answer is wrong";
    }
    return switch (memberCount - Thresholds.QUORUM) {
      case 0 -> "1 more fault can stall a shard, but 2 hostile members cause no wrong answer";
      case 1 ->
          "1 more fault is tolerated; 2 hostile members can stall a shard, but cause no wrong answer";
      default -> "2 more faults are tolerated";
    };
  }

  public String formatLine() {
    return "cell %s without site %s (%s of its hosts) has %s working members: %s"
        .formatted(cell, site, hostCount, memberCount, describeOutcome(memberCount));
  }

  /** Returns the reason to refuse a layout in which {@link #stopsCell} holds. */
  public String describeViolation() {
    return "site=%s holds %s of the 7 hosts of cell=%s, so its loss stops the cell; at most 3 may share a site"
        .formatted(site, hostCount, cell);
  }
}
