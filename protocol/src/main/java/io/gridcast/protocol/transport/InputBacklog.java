package io.gridcast.protocol.transport;

import io.gridcast.wormhole.api.VerificationKey;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Bounds the heap that the unfinished and undelivered frames of a network's links occupy. */
final class InputBacklog {
  static final long MAX_BYTES = 128 << 20;

  /** A check visits every link, so it follows only this much input. */
  static final long CHECK_INTERVAL_BYTES = 16 << 20;

  private final Collection<TlsLink> links;
  private final long maxBytes;
  private long uncheckedBytes;

  InputBacklog(Collection<TlsLink> links, long maxBytes) {
    this.maxBytes = maxBytes;
    this.links = links;
  }

  /**
   * Counts input. Over the limit, the keys that hold the most lose links, so no call of a listener
   * may be in progress.
   */
  void addBytes(long byteCount) {
    uncheckedBytes += byteCount;
    if (uncheckedBytes >= CHECK_INTERVAL_BYTES) {
      uncheckedBytes = 0;
      long bufferedBytes = links.stream().mapToLong(TlsLink::getBufferedBytes).sum();
      if (bufferedBytes > maxBytes) {
        failLinksOfLargestKeys(bufferedBytes - maxBytes);
      }
    }
  }

  private void failLinksOfLargestKeys(long excessBytes) {
    List<TlsLink> holders = links.stream().filter(link -> link.getBufferedBytes() > 0).toList();
    Map<VerificationKey, Long> bytesByKey =
        holders.stream()
            .collect(Collectors.toMap(TlsLink::getRemoteKey, TlsLink::getBufferedBytes, Long::sum));
    Comparator<TlsLink> largestKeyFirst =
        Comparator.comparingLong(link -> -bytesByKey.getOrDefault(link.getRemoteKey(), 0L));
    long freedBytes = 0;
    for (TlsLink link : holders.stream().sorted(largestKeyFirst).toList()) {
      if (freedBytes < excessBytes) {
        freedBytes += link.getBufferedBytes();
        link.fail();
      }
    }
  }
}
