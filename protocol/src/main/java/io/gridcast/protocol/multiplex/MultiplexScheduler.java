package io.gridcast.protocol.multiplex;

import io.gridcast.protocol.link.Network;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Does the work of a network's {@link MultiplexedLink}s that no event of theirs triggers. */
public final class MultiplexScheduler {
  private final Network network;
  private final Runnable pollRequester;
  private final Consumer<MultiplexedLink> closeListener;
  private final Set<MultiplexedLink> dueLinks = new LinkedHashSet<>();

  public MultiplexScheduler(
      Network network, Runnable pollRequester, Consumer<MultiplexedLink> closeListener) {
    this.network = network;
    this.pollRequester = pollRequester;
    this.closeListener = closeListener;
  }

  /**
   * Calls listeners, and writes what has waited for room. Call it after {@code pollRequester} has
   * run, and whenever the network has written a queue.
   */
  public void serveLinks(long nowNanos) {
    if (dueLinks.isEmpty()) {
      return;
    }
    List<MultiplexedLink> links = List.copyOf(dueLinks);
    dueLinks.clear();
    for (MultiplexedLink link : links) {
      if (link.deliverDueEvents(nowNanos)) {
        pollRequester.run(); // The listeners may have work now.
      }
      while (link.hasOutput()) {
        network.flush();
        if (!link.writeOutput()) {
          dueLinks.add(link);
          break;
        }
      }
    }
  }

  Network getNetwork() {
    return network;
  }

  void scheduleLink(MultiplexedLink link) {
    dueLinks.add(link);
    pollRequester.run();
  }

  void removeLink(MultiplexedLink link) {
    dueLinks.remove(link);
    closeListener.accept(link);
  }
}
