package io.gridcast.worker.budget;

import io.gridcast.api.StateMachine;

/** A state machine whose calls have a limit on steps. */
public interface Metered {
  /** For a state machine that was not loaded from an instrumented jar, as in the simulator. */
  Metered UNLIMITED =
      new Metered() {
        @Override
        public void setStepLimit(int stepLimit, int toleratedSteps) {}

        @Override
        public int getUsedSteps() {
          return 0;
        }

        @Override
        public long getReloadNanos() {
          return 0;
        }

        @Override
        public void setLocal(boolean isLocal) {}

        @Override
        public void resetFields() {}

        @Override
        public long getResetNanos() {
          return 0;
        }

        @Override
        public void prepareInstance() {}
      };

  static Metered getMeter(StateMachine application) {
    return application instanceof Metered metered ? metered : UNLIMITED;
  }

  /** Sets the limit of each later call, which is aborted {@code toleratedSteps} beyond it. */
  void setStepLimit(int stepLimit, int toleratedSteps);

  /** Returns the steps of the last call, at most its limit and tolerance. */
  int getUsedSteps();

  /**
   * Returns the fixed price of loading the application again if the last call was aborted, or 0.
   */
  long getReloadNanos();

  /**
   * Sets whether later calls are made by this member alone. Such calls go to a separate instance,
   * since the caches that they fill would change the steps of replicated calls.
   */
  void setLocal(boolean isLocal);

  /** Gives the application's fields the content that they have at a member that starts now. */
  void resetFields();

  /**
   * Returns the price of the load that the last reset needed, or 0. It can differ between members,
   * so it must decide no result.
   */
  long getResetNanos();

  /** Waits for the instance of the next call, which that call would otherwise do itself. */
  void prepareInstance();
}
