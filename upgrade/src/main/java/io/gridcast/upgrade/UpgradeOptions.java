package io.gridcast.upgrade;

import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The operator's input to an upgrade.
 *
 * @param environment describes the replicas' JVM where the earlier release's record of it is gone
 * @param gridApplication replaces each application that contains a modified build of the earlier
 *     release's grid application, or null to keep those
 * @param shardCount the shards of each cell that has no placement yet, or 0 for the default
 * @param acceptsReplay whether the last messages of an operator's application may be applied again
 */
public record UpgradeOptions(
    Map<String, String> environment,
    @Nullable Path gridApplication,
    int shardCount,
    boolean acceptsReplay,
    Consumer<String> progress) {
  public UpgradeOptions(
      Map<String, String> environment, @Nullable Path gridApplication, Consumer<String> progress) {
    this(environment, gridApplication, 0, false, progress);
  }

  public UpgradeOptions withShardCount(int count) {
    return new UpgradeOptions(environment, gridApplication, count, acceptsReplay, progress);
  }

  public UpgradeOptions withGridApplication(Path jar) {
    return new UpgradeOptions(environment, jar, shardCount, acceptsReplay, progress);
  }

  public UpgradeOptions withProgress(Consumer<String> newProgress) {
    return new UpgradeOptions(environment, gridApplication, shardCount, acceptsReplay, newProgress);
  }

  public UpgradeOptions withAcceptedReplay() {
    return new UpgradeOptions(environment, gridApplication, shardCount, true, progress);
  }
}
