package io.gridcast.replica.process;

import io.gridcast.replica.ReplicaHandler;
import io.gridcast.replica.ReplicaPorts;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.replica.execution.Applications;
import io.gridcast.storage.transfer.TransferDecorator;

/**
 * Builds the handlers of a {@link ReplicaProcess}. A test's main class overrides these methods to
 * wrap the ports and the handlers. All are called on the ordering thread, before any event.
 */
public interface ReplicaAssembly extends TransferDecorator {
  /** Returns the handler of the ordering thread, which also receives the accepted links. */
  ReplicaHandler createHandler(
      ReplicaSettings settings, ReplicaPorts ports, Applications applications);
}
