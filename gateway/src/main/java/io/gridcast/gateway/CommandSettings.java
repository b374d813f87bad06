package io.gridcast.gateway;

import io.gridcast.grid.message.PointId;
import java.time.Duration;
import java.util.Map;

/**
 * How the outstation handles commands.
 *
 * @param confirmationTimeout how long the outstation may take to complete a command
 * @param awaitTermination whether an execute succeeds at its termination, not its confirmation
 * @param hasSingleConfirmations whether it confirms a command at most once, on its own connection
 * @param timeTagWindow the greatest age of a time tag that it accepts
 * @param feedbackPoints by a command's address, the point that shows the resulting position
 * @param usesStandingClaim whether commands are claimed in advance, which saves each a commit
 */
public record CommandSettings(
    Duration confirmationTimeout,
    boolean awaitTermination,
    boolean hasSingleConfirmations,
    Duration timeTagWindow,
    Map<Integer, PointId> feedbackPoints,
    boolean usesStandingClaim) {
  public CommandSettings {
    feedbackPoints = Map.copyOf(feedbackPoints);
  }
}
