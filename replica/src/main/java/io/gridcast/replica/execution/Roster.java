package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.api.Enrollment;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.storage.RowStore;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The replicated record of the clients that have or had a credential for the group. */
final class Roster {
  private final RowStore store;

  /** Holds only stored entries, whose number the authority controls. */
  private final Map<ClientId, RosterEntry> cache = new HashMap<>();

  private long changeCount;

  Roster(RowStore store) {
    this.store = store;
  }

  Enrollment getEnrollment(ClientId client) {
    RosterEntry entry = findEntry(client);
    if (entry != null) {
      return entry.isProvisioned() ? Enrollment.PROVISIONED : Enrollment.REVOKED;
    }
    // An upgraded group must keep serving its clients until it is given its first roster.
    return findEntry(RosterEntry.AUTHORITY.client()) == null
        ? Enrollment.PROVISIONED
        : Enrollment.UNKNOWN;
  }

  long getGeneration(ClientId client) {
    RosterEntry entry = findEntry(client);
    return entry == null ? 0 : entry.generation();
  }

  boolean lacksEntry(RosterEntry entry) {
    return entry.supersedes(findEntry(entry.client()));
  }

  /** Returns how often this replica has changed the roster. */
  long getChangeCount() {
    return changeCount;
  }

  void putEntry(RosterEntry entry) {
    changeCount++;
    cache.put(entry.client(), entry);
    store.put(
        StateKeys.getRosterKey(entry.client()),
        new Encoder(9).putLong(entry.generation()).putBoolean(entry.isProvisioned()).toBytes());
  }

  @Nullable RosterEntry findEntry(ClientId client) {
    RosterEntry entry = cache.get(client);
    byte[] stored = entry == null ? store.get(StateKeys.getRosterKey(client)) : null;
    if (stored != null) {
      Decoder decoder = new Decoder(stored);
      entry = new RosterEntry(client, decoder.getLong(), decoder.getBoolean());
      cache.put(client, entry);
    }
    return entry;
  }
}
