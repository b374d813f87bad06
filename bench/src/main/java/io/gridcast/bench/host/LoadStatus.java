package io.gridcast.bench.host;

import java.util.List;

/** What a host needs to know of the load generators. Hosts only read; nothing orders them. */
public interface LoadStatus {
  /**
   * Returns the slots of {@code group} as its clients rank them. Every host gets the same answer
   * for the same {@code choiceOwner}; see {@link Workload#findChoiceOwner}.
   */
  List<Integer> getRanking(int choiceOwner, int group);

  /** Returns whether all generators have stopped using the groups. */
  boolean isFinished();
}
