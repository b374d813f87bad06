package io.gridcast.replica.budget;

import io.gridcast.api.StateMachine;

/** A state machine whose calls have a limit on steps. */
public interface Metered {
  /** For a state machine that was not loaded from an instrumented jar, as in the simulator. */
  Metered UNLIMITED =
      new Metered() {
        @Override
        public void setStepLimit(int stepLimit) {}

        @Override
        public int getUsedSteps() {
          return 0;
        }

        @Override
        public long getReloadNanos() {
          return 0;
        }
      };

  static Metered getMeter(StateMachine application) {
    return application instanceof Metered metered ? metered : UNLIMITED;
  }

  /** Sets the limit of each later call. */
  void setStepLimit(int stepLimit);

  /** Returns the steps of the last call, at most its limit. */
  int getUsedSteps();

  /**
   * Returns the fixed price of loading the application again if the last call was aborted, or 0.
   */
  long getReloadNanos();
}
