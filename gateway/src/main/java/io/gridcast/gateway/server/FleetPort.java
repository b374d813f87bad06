package io.gridcast.gateway.server;

import io.gridcast.grid.client.PointListClient;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.KeyedCommand;
import io.gridcast.grid.message.PointListStatus;
import io.gridcast.grid.message.RelayedCommand;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What a server asks of its groups. No call blocks, and each future ends by a timeout. */
public interface FleetPort {
  Set<Integer> listGroups();

  /** Has a snapshot and the changes of {@code groups} passed to {@link ServerCore#handleEvent}. */
  void followGroups(Set<Integer> groups);

  /**
   * Returns the number after the group's last event that the core was given, or that was omitted.
   */
  long getReachedSequence(int group);

  /** See {@link io.gridcast.client.GroupClient#mayHaveExpired}. */
  boolean mayHaveExpired(int group, long issuedMicros, long expiryMicros);

  /** Reads the end of the group stream. */
  CompletableFuture<Long> readNextSequence(int group);

  CompletableFuture<List<PointListStatus>> listRevisions(int group);

  CompletableFuture<PointListClient.Snapshot> readPointList(int group, int substation);

  CompletableFuture<KeyedCommand.Receipt> sendCommand(int group, RelayedCommand command);

  CompletableFuture<Optional<CommandState>> readCommand(
      int group, int substation, Command.Receipt receipt);
}
