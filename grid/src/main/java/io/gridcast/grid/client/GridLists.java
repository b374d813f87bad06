package io.gridcast.grid.client;

import io.gridcast.base.Encodable;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.SendOptions;
import io.gridcast.grid.message.GridQuery;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Reads the tags or the alarm list of all groups of a console. It is thread-safe. */
public final class GridLists implements AutoCloseable {
  private final SortedMap<Integer, GridClient> clients = new TreeMap<>();
  private final ClientBundle bundle;

  /** Connects to every group of {@code bundle}. The caller still owns {@code runtime}. */
  public GridLists(ClientRuntime runtime, ClientBundle bundle, SendOptions options) {
    this.bundle = bundle;
    for (GroupAccess access : bundle.groups()) {
      clients.put(
          access.getGroup(), new GridClient(runtime.connect(bundle, access.getGroup()), options));
    }
  }

  /**
   * Reads all groups at once, and returns each one's list by its number. An unreachable group fails
   * its own future, and delays no other.
   */
  public <T extends Encodable> SortedMap<Integer, CompletableFuture<List<T>>> readLists(
      GridQuery.RangeQuery<T> query) {
    SortedMap<Integer, CompletableFuture<List<T>>> lists = new TreeMap<>();
    clients.forEach(
        (group, client) -> {
          // The other groups would refuse a single substation as unknown.
          if (query.substation() != query.lastSubstation()
              || group
                  == bundle.getGroup(bundle.getSubstationGroup(query.substation())).getGroup()) {
            lists.put(group, client.readList(query));
          }
        });
    return lists;
  }

  @Override
  public void close() {
    clients.values().forEach(client -> client.getGroupClient().close());
  }
}
