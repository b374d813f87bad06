package io.gridcast.grid.client;

import io.gridcast.base.MalformedDataException;
import io.gridcast.client.GroupClient;
import io.gridcast.client.HistoryChangedException;
import io.gridcast.client.OutboxObserver;
import io.gridcast.client.WithdrawalCheck;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.protocol.Event;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The commands that one client's outbox listener was given, so that a claim or a result that has
 * only a number reaches the command that its sender saw. It is thread-safe, and public only for
 * {@link java.util.ServiceLoader}.
 */
public final class DeliveredCommands implements OutboxObserver {
  /** As many as the group retains for a substation. */
  private static final int MAX_NUMBERS = 4096;

  /** What tells a command from others with its number. */
  record Identity(long expiryMicros, long checksum) {
    static final Identity UNKNOWN = new Identity(0, 0);

    static Identity create(GridEvent.CommandIssued issued) {
      return new Identity(issued.expiryMicros(), issued.computeChecksum());
    }

    /** A checksum of 0 matches any. */
    boolean matchesCommand(GridEvent.CommandIssued issued) {
      return expiryMicros == issued.expiryMicros()
          && (checksum == 0 || checksum == issued.computeChecksum());
    }
  }

  /** The commands with one number. Only a new history adds a second. */
  private static final class Entry {
    final Set<Identity> unfinished = new HashSet<>(2);
    Identity last = Identity.UNKNOWN;
  }

  /** In the order of their last delivery. */
  private final Map<Long, Entry> entries = new LinkedHashMap<>();

  /** The command of the listener's call that each thread is in. */
  private final Map<Thread, GridEvent.CommandIssued> currentCommands = new HashMap<>(2);

  private volatile @Nullable StandingClaimHandle standingClaim;

  @Override
  public WithdrawalCheck createWithdrawalCheck(GroupClient client) {
    RevocationCheck check = new RevocationCheck(client);
    // A revocation leaves a claimed command live, and only this runtime can return its own grant.
    return event ->
        hasUnusedGrant(event) ? CompletableFuture.completedFuture(false) : check.checkEvent(event);
  }

  @Override
  public void onCallStart(Event event) {
    GridEvent content = decodeWithGrant(event);
    if (content instanceof GridEvent.CommandGranted grant) {
      content = grant.issued();
      if (standingClaim != null) {
        standingClaim.recordDelivery(grant, event);
      }
    }
    if (content instanceof GridEvent.CommandIssued issued) {
      addCurrentCommand(issued);
    }
  }

  /** Returns whether {@code event} has a grant that this runtime has neither used nor returned. */
  private boolean hasUnusedGrant(Event event) {
    StandingClaimHandle handle = standingClaim;
    return handle != null
        && decodeWithGrant(event) instanceof GridEvent.CommandGranted grant
        && handle.isUnused(grant);
  }

  @Nullable StandingClaimHandle findStandingClaim() {
    return standingClaim;
  }

  void setStandingClaim(StandingClaimHandle handle) {
    standingClaim = handle;
  }

  private synchronized void addCurrentCommand(GridEvent.CommandIssued issued) {
    currentCommands.put(Thread.currentThread(), issued);
    addCommand(issued);
  }

  @Override
  public synchronized void onCallEnd() {
    currentCommands.remove(Thread.currentThread());
  }

  /**
   * Returns the command that the calling thread means by {@code commandNumber}, or {@code UNKNOWN}
   * if none was delivered.
   *
   * @throws HistoryChangedException if it can mean either of two
   */
  synchronized Identity resolveIdentity(long commandNumber) {
    GridEvent.CommandIssued current = currentCommands.get(Thread.currentThread());
    if (current != null && current.commandNumber() == commandNumber) {
      return Identity.create(current);
    }
    Entry entry = entries.get(commandNumber);
    if (entry == null) {
      return Identity.UNKNOWN;
    }
    if (entry.unfinished.stream().anyMatch(identity -> !identity.equals(entry.last))) {
      throw new HistoryChangedException(
          "commandNumber="
              + commandNumber
              + " names commands of two histories; create the claim or result from its CommandIssued");
    }
    return entry.last;
  }

  /** Records that the command has a result, after which the program no longer refers to it. */
  synchronized void markFinished(long commandNumber, Identity identity) {
    Entry entry = entries.get(commandNumber);
    if (entry != null) {
      entry.unfinished.remove(identity);
    }
  }

  private void addCommand(GridEvent.CommandIssued issued) {
    Entry entry = entries.remove(issued.commandNumber());
    if (entry == null) {
      entry = new Entry();
    }
    entry.last = Identity.create(issued);
    entry.unfinished.add(entry.last);
    entries.put(issued.commandNumber(), entry);
    if (entries.size() > MAX_NUMBERS) {
      entries.remove(entries.keySet().iterator().next());
    }
  }

  static @Nullable GridEvent decodeEvent(Event event) {
    GridEvent content = decodeWithGrant(event);
    return content instanceof GridEvent.CommandGranted grant ? grant.issued() : content;
  }

  private static @Nullable GridEvent decodeWithGrant(Event event) {
    try {
      return GridEvent.decodeWithGrant(event.topic(), event.payload());
    } catch (MalformedDataException e) {
      return null; // The listener decides what a malformed event means.
    }
  }
}
