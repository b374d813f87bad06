package io.gridcast.grid.client;

import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.StandingClaim;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * The memory of a standing claim's holder, which makes it use or return each grant, and never both.
 * It is not thread-safe. Programs use {@link GridClient#startStandingClaim} instead.
 */
public final class GrantTracker {
  /** The wait after a late grant. On a slow link, each costs one commit more than a claim does. */
  public static final Duration RESTART_DELAY = Duration.ofSeconds(10);

  private final RandomGenerator idGenerator;
  private long claimId;
  private long lastUsedMicros;

  /** {@code idGenerator} must not repeat the values of another tracker. */
  public GrantTracker(RandomGenerator idGenerator) {
    this.idGenerator = idGenerator;
  }

  public boolean isStarted() {
    return claimId != 0;
  }

  /** Returns the update that starts a claim, or extends the current one. */
  public StandingClaim startClaim(long leaseId) {
    if (claimId == 0) {
      claimId = idGenerator.nextLong(1, 1L << 62);
      lastUsedMicros = 0;
    }
    return new StandingClaim(StandingClaim.Action.START, claimId, leaseId, 0);
  }

  /** Forgets the current claim, and returns the update that returns its unused grant. */
  public StandingClaim endClaim() {
    StandingClaim end = new StandingClaim(StandingClaim.Action.END, claimId, 0, lastUsedMicros);
    claimId = 0;
    return end;
  }

  /** Returns whether a grant is of the current claim, and later than each that was used. */
  public boolean isUnused(long grantClaimId, long grantMicros) {
    return isStarted() && grantClaimId == claimId && grantMicros > lastUsedMicros;
  }

  /** Returns true at most once for each grant. The caller may then carry out its command. */
  public boolean tryUseGrant(GridEvent.CommandGranted grant) {
    boolean isUnused = isUnused(grant.claimId(), grant.grantMicros());
    if (isUnused) {
      lastUsedMicros = grant.grantMicros();
    }
    return isUnused;
  }
}
