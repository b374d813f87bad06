package io.gridcast.grid.client;

/** Lets a test in another package renew a standing claim without waiting for its timer. */
public final class StandingClaimRenewals {
  private StandingClaimRenewals() {}

  public static void renewClaim(StandingClaimHandle handle) {
    handle.sendStart();
  }
}
