package io.gridcast.hostile;

import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.transfer.PieceResponse;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Links that an attacker opens beside the product's, each to send a few frames. */
final class Probes implements LinkListener {
  private static final int MAX_OPEN_LINKS = 32;
  private static final long LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Network network;
  private final Map<Link, Probe> probes = new LinkedHashMap<>();
  private long answeredCount;
  private int lastAnsweringSlot = -1;

  private record Probe(int slot, long deadlineNanos) {}

  Probes(Network network) {
    this.network = network;
  }

  /** Returns false, and opens nothing, if too many links are open. */
  boolean openProbe(int addressIndex, List<byte[]> frames, long nowNanos) {
    closeOverdueLinks(nowNanos);
    if (probes.size() == MAX_OPEN_LINKS) {
      return false;
    }
    Link link = network.connect(addressIndex, this);
    frames.forEach(link::send);
    probes.put(link, new Probe(addressIndex % Thresholds.SLOT_COUNT, nowNanos + LIFETIME_NANOS));
    return true;
  }

  void closeOverdueLinks(long nowNanos) {
    for (Iterator<Map.Entry<Link, Probe>> entries = probes.entrySet().iterator();
        entries.hasNext(); ) {
      Map.Entry<Link, Probe> oldest = entries.next();
      if (oldest.getValue().deadlineNanos() > nowNanos) {
        return;
      }
      oldest.getKey().close();
      entries.remove();
    }
  }

  /** Returns how many links got a frame, which a replica sends only to a key that it accepts. */
  long getAnsweredCount() {
    return answeredCount;
  }

  /** Returns the slot that sent the last answer, or -1 if it is unknown. */
  int getLastAnsweringSlot() {
    return lastAnsweringSlot;
  }

  @Override
  public void onOpen(Link link, long nowNanos) {
    link.setMaxFrameBytes(PieceResponse.getMaxFrameBytes(LsmOptions.DEFAULT));
  }

  @Override
  public void onFrame(Link link, byte[] frame, long nowNanos) {
    answeredCount++;
    Probe probe = probes.remove(link);
    lastAnsweringSlot = probe == null ? -1 : probe.slot();
    link.close();
  }

  @Override
  public void onClose(Link link, long nowNanos) {
    probes.remove(link);
  }
}
