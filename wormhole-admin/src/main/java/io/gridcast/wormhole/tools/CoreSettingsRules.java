package io.gridcast.wormhole.tools;

import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Thresholds;
import java.time.Duration;
import java.util.List;

/** The defaults of {@link CoreSettings}, and what follows from them. A wormhole needs neither. */
public final class CoreSettingsRules {
  public static final int DEFAULT_TRANSFERS_PER_HOST = 8;

  private CoreSettingsRules() {}

  /** Returns the settings for a LAN. A segment is as large as the snapshot of 5 busy shards. */
  public static CoreSettings createDefault(
      int host, List<Integer> shards, Duration rebuildInterval) {
    return new CoreSettings(
        host,
        shards,
        rebuildInterval,
        CoreSettings.computeBudgetPeriod(rebuildInterval).dividedBy(3),
        Duration.ofMillis(50),
        Duration.ofSeconds(3),
        Duration.ofSeconds(30),
        Duration.ofMillis(500),
        DEFAULT_TRANSFERS_PER_HOST,
        50_000_000,
        Math.min(shards.size(), 5) * (2 << 20));
  }

  /** Returns the longest that a compromise lasts, or zero if the schedule is disabled. */
  public static Duration getExposureBound(CoreSettings settings) {
    Duration rebuildInterval = settings.rebuildInterval();
    return rebuildInterval.isZero()
        ? Duration.ZERO
        : rebuildInterval
            .multipliedBy(Thresholds.SLOT_COUNT)
            .plus(settings.rebuildDeadline())
            .plusNanos(Budgets.LEASE_NANOS);
  }
}
