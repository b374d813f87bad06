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
 */
public record UpgradeOptions(
    Map<String, String> environment, @Nullable Path gridApplication, Consumer<String> progress) {
  public UpgradeOptions withGridApplication(Path jar) {
    return new UpgradeOptions(environment, jar, progress);
  }

  public UpgradeOptions withProgress(Consumer<String> newProgress) {
    return new UpgradeOptions(environment, gridApplication, newProgress);
  }
}
