package io.gridcast.replica.execution.verified;

import io.gridcast.api.ClientId;
import io.gridcast.replica.execution.Call;
import java.util.List;

/** Observes the decisions on calls, while their entry is being applied. */
public interface DecisionListener {
  /** A {@code RESULT} has decided the first calls of {@code round}. */
  void onResultApplied(Round round, List<byte[]> encodedEffects);

  /** A {@code TIMEOUT} has rejected {@code call}. */
  void onCallTimedOut(Call call);

  /**
   * A {@code THROTTLE} refuses the queued calls of {@code sender}, but for {@code exemptNumber}.
   */
  default void onSenderThrottled(ClientId sender, long exemptNumber) {}
}
