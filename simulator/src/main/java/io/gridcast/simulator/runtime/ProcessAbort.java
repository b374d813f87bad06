package io.gridcast.simulator.runtime;

/** Unwinds a process that is killed in the middle of a step, such as between a write and a sync. */
public final class ProcessAbort extends Error {
  public ProcessAbort() {
    super("the process was killed", null, false, false);
  }
}
