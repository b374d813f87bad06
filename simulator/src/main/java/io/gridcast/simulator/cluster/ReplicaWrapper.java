package io.gridcast.simulator.cluster;

import io.gridcast.api.StateMachine;
import io.gridcast.base.Digest;
import io.gridcast.replica.ReplicaHandler;
import io.gridcast.replica.ReplicaPorts;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.storage.transfer.StatePorts;
import io.gridcast.storage.transfer.TransferHandler;
import java.util.function.Function;

/** Stands between an incarnation's production code and everything outside it. */
public interface ReplicaWrapper {
  /** Changes nothing. */
  ReplicaWrapper NONE = new ReplicaWrapper() {};

  /** Returns the ordering thread's handler. {@code factory} creates the production core. */
  default ReplicaHandler createCore(
      ReplicaSettings settings,
      ReplicaPorts ports,
      Function<ReplicaPorts, ReplicaHandler> factory) {
    return factory.apply(ports);
  }

  /**
   * Returns the application of {@code version}. Only {@code checked} reports to the history
   * checker.
   */
  default StateMachine createApplication(Digest version, StateMachine checked) {
    return checked;
  }

  /** Returns the transfer thread's handler. {@code factory} creates the production service. */
  default TransferHandler createTransfer(
      StatePorts ports, Function<StatePorts, TransferHandler> factory) {
    return factory.apply(ports);
  }
}
