package io.gridcast.client;

import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;

/**
 * A snapshot of a client's knowledge of its group.
 *
 * @param view the newest verified view, or {@link View#INITIAL} before the first. Its number is the
 *     group's while {@code leased}.
 * @param leased whether the view is under a valid lease
 * @param connectedMemberCount members of the view with an open link
 */
public record ClientStatus(View view, boolean leased, int connectedMemberCount) {
  /** Returns whether the client has a lease and links to a quorum of members. */
  public boolean isReady() {
    return leased && connectedMemberCount >= Thresholds.QUORUM;
  }
}
