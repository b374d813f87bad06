package io.gridcast.bench.workload;

import io.gridcast.wormhole.api.Thresholds;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The {@code [network]} table: the sites of each cell, and the distance to the clients.
 *
 * @param siteSizes the number of hosts in each site, in the order of the slots
 * @param clientLossPercent of the packets in each direction
 */
public record Network(
    List<Integer> siteSizes,
    double siteRoundTripMillis,
    double clientRoundTripMillis,
    double clientLossPercent) {
  public int getSite(int slot) {
    int site = 0;
    for (int endSlot = siteSizes.get(0); endSlot <= slot; endSlot += siteSizes.get(site)) {
      site++;
    }
    return site;
  }

  public List<Integer> listSlots(int site) {
    return IntStream.range(0, Thresholds.SLOT_COUNT)
        .filter(slot -> getSite(slot) == site)
        .boxed()
        .toList();
  }

  /** Returns whether it adds any delay or loss. */
  public boolean isImpaired() {
    return siteRoundTripMillis > 0 || clientRoundTripMillis > 0 || clientLossPercent > 0;
  }
}
