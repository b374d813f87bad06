package io.gridcast.simulator.fault;

import java.util.List;

/** A fault that is in effect. */
public interface Fault {
  /** A fault that is over as soon as it has struck. */
  Fault INSTANT = () -> {};

  /** Ends the fault. It is called once. */
  void end();

  static Fault combineFaults(List<Fault> faults) {
    return () -> faults.forEach(Fault::end);
  }
}
