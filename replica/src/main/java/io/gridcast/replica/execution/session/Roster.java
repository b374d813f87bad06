package io.gridcast.replica.execution.session;

import io.gridcast.api.ClientId;
import io.gridcast.api.Enrollment;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterPage;
import io.gridcast.replica.execution.StateKeys;
import io.gridcast.replica.execution.snapshot.AdoptedRows;
import io.gridcast.storage.RowStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The replicated record of the clients that have or had a credential for the group. */
public final class Roster {
  private static final int ENTRY_BYTES = Long.BYTES + 1;

  /** The entries differ only while {@code latest} is queued behind the requests of a replay. */
  private record Row(RosterEntry latest, @Nullable RosterEntry published) {}

  private final RowStore store;

  /** Holds only stored entries, whose number the authority controls. */
  private final Map<ClientId, Row> cache = new HashMap<>();

  private long changeCount;

  public Roster(RowStore store) {
    this.store = store;
  }

  public Enrollment getEnrollment(ClientId client) {
    RosterEntry entry = findEntry(client);
    if (entry != null) {
      return entry.isProvisioned() ? Enrollment.PROVISIONED : Enrollment.REVOKED;
    }
    // An upgraded group must keep serving its clients until it is given its first roster.
    return findEntry(RosterEntry.AUTHORITY.client()) == null
        ? Enrollment.PROVISIONED
        : Enrollment.UNKNOWN;
  }

  public long getGeneration(ClientId client) {
    RosterEntry entry = findEntry(client);
    return entry == null ? 0 : entry.generation();
  }

  public boolean lacksEntry(RosterEntry entry) {
    Row row = findRow(entry.client());
    return row == null || entry.supersedes(row.latest);
  }

  /** Returns how often this replica has changed the roster. */
  public long getChangeCount() {
    return changeCount;
  }

  /** Returns whether {@link #publishEntry} would change what calls read. */
  public boolean isUnpublished(RosterEntry entry) {
    return entry.supersedes(findEntry(entry.client()));
  }

  /** Stores the client's latest entry. Calls read it only if {@code isPublished}. */
  public void putEntry(RosterEntry entry, boolean isPublished) {
    putRow(new Row(entry, isPublished ? entry : findEntry(entry.client())));
  }

  /**
   * Lets calls read {@code entry}, which the roster must not lack, unless they read a later one.
   */
  void publishEntry(RosterEntry entry) {
    if (isUnpublished(entry)) {
      putRow(new Row(Objects.requireNonNull(findRow(entry.client())).latest, entry));
    }
  }

  /** Returns the published entry. */
  public @Nullable RosterEntry findEntry(ClientId client) {
    Row row = findRow(client);
    return row == null ? null : row.published;
  }

  /** Returns the published entries that follow that of {@code after}, or the first ones. */
  public RosterPage readPage(@Nullable ClientId after) {
    byte[] anyKey = StateKeys.getRosterKey(RosterEntry.AUTHORITY.client());
    List<RosterEntry> entries = new ArrayList<>();
    for (ClientId client = after; entries.size() < RosterPage.MAX_ENTRIES; ) {
      byte[] start =
          client == null
              ? Arrays.copyOf(anyKey, 1)
              : Arrays.copyOf(StateKeys.getRosterKey(client), anyKey.length + 1);
      List<Map.Entry<byte[], byte[]>> rows = store.scan(start, StateKeys.getSectionEnd(anyKey), 1);
      if (rows.isEmpty()) {
        break;
      }
      client = AdoptedRows.decodeClient(rows.get(0).getKey());
      Optional.ofNullable(findEntry(client)).ifPresent(entries::add);
    }
    return new RosterPage(entries);
  }

  void clearCache() {
    cache.clear();
  }

  private void putRow(Row row) {
    changeCount++;
    cache.put(row.latest.client(), row);
    Encoder encoder = writeEntry(new Encoder(ENTRY_BYTES), row.latest);
    if (row.published == null) {
      encoder.putBoolean(false);
    } else if (!row.published.equals(row.latest)) {
      writeEntry(encoder.putBoolean(true), row.published);
    }
    store.put(StateKeys.getRosterKey(row.latest.client()), encoder.toBytes());
  }

  private @Nullable Row findRow(ClientId client) {
    Row row = cache.get(client);
    byte[] stored = row == null ? store.get(StateKeys.getRosterKey(client)) : null;
    if (stored != null) {
      Decoder decoder = new Decoder(stored);
      RosterEntry latest = readEntry(decoder, client);
      RosterEntry published = latest;
      if (stored.length > ENTRY_BYTES) {
        published = decoder.getBoolean() ? readEntry(decoder, client) : null;
      }
      row = new Row(latest, published);
      cache.put(client, row);
    }
    return row;
  }

  private static Encoder writeEntry(Encoder encoder, RosterEntry entry) {
    return encoder.putLong(entry.generation()).putBoolean(entry.isProvisioned());
  }

  public static RosterEntry readEntry(Decoder decoder, ClientId client) {
    return new RosterEntry(client, decoder.getLong(), decoder.getBoolean());
  }
}
