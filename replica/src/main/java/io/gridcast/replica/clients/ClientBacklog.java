package io.gridcast.replica.clients;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Bounds the heap that clients which do not read can occupy together. */
final class ClientBacklog {
  static final long MAX_BYTES = 128 << 20;

  /** A check visits every link, so it follows only this much output. */
  static final long CHECK_INTERVAL_BYTES = 16 << 20;

  private final Supplier<List<ClientAccount>> accountSource;
  private final Consumer<ClientLink> closer;
  private long uncheckedBytes;

  ClientBacklog(Supplier<List<ClientAccount>> accountSource, Consumer<ClientLink> closer) {
    this.accountSource = accountSource;
    this.closer = closer;
  }

  /** Counts output. Over the limit, the clients with the most queued lose their unread links. */
  void addBytes(long byteCount) {
    uncheckedBytes += byteCount;
    if (uncheckedBytes < CHECK_INTERVAL_BYTES) {
      return;
    }
    uncheckedBytes = 0;
    List<ClientAccount> accounts = accountSource.get();
    long queuedBytes = accounts.stream().mapToLong(ClientAccount::getQueuedBytes).sum();
    if (queuedBytes <= MAX_BYTES) {
      return;
    }
    Comparator<ClientAccount> order =
        Comparator.comparingLong(ClientAccount::getQueuedBytes)
            .reversed()
            .thenComparing(account -> account.client.toString());
    for (ClientAccount account : accounts.stream().sorted(order).toList()) {
      for (ClientLink link : List.copyOf(account.links)) {
        if (queuedBytes > MAX_BYTES && link.link.getQueuedBytes() > 0) {
          queuedBytes -= link.link.getQueuedBytes();
          closer.accept(link);
        }
      }
    }
  }
}
