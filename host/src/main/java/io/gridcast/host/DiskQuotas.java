package io.gridcast.host;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Compares the file system's user quotas with the disk limits of a host's replicas. */
public final class DiskQuotas {
  /** XFS stores the default quota as that of this user. */
  private static final int DEFAULT_USER_ID = 0;

  /** A limit of 0 is none. */
  record Quota(int userId, long maxBytes, long maxFileCount) {
    boolean isBelow(ResourceLimits limits) {
      return (maxBytes != 0 && maxBytes < limits.getMaxDiskBytes())
          || (maxFileCount != 0 && maxFileCount < limits.getMaxFileCount());
    }
  }

  private DiskQuotas() {}

  /** Refuses a quota that could stop a correct shard on all 7 hosts at once. */
  public static void checkQuotas(HostBundle bundle) throws IOException, InterruptedException {
    Path directory =
        Files.exists(bundle.getReplicasDirectory())
            ? bundle.getReplicasDirectory()
            : bundle.getStateDirectory();
    List<Integer> userIds = new ArrayList<>(List.of(DEFAULT_USER_ID));
    for (int index = 0; index < bundle.listEndpoints().size(); index++) {
      userIds.add(Isolation.getFirstUserId(bundle) + index);
    }
    checkQuotas(directory, readQuotas(directory, userIds), ResourceLimits.compute(bundle));
  }

  /** Returns the arguments of xfs_quota's "limit" for a quota a little above the limits. */
  public static String formatRequiredQuota(ResourceLimits limits) {
    return "bhard=%dg ihard=%d"
        .formatted((limits.getMaxDiskBytes() >> 30) + 1, limits.getMaxFileCount() + 1000);
  }

  static void checkQuotas(Path directory, List<Quota> quotas, ResourceLimits limits) {
    List<Quota> lowQuotas = quotas.stream().filter(quota -> quota.isBelow(limits)).toList();
    if (!lowQuotas.isEmpty()) {
      throw new ConfigurationException(
          ("the disk of directory=%s has a quota of maxBytes=%d and maxFileCount=%d, too small for a replica of"
                  + " groupCount=%d. Raise it to %s for userIds=%s; in xfs_quota, `limit -d` sets that of user 0")
              .formatted(
                  directory,
                  lowQuotas.get(0).maxBytes,
                  lowQuotas.get(0).maxFileCount,
                  limits.groupCount(),
                  formatRequiredQuota(limits),
                  lowQuotas.stream().map(Quota::userId).toList()));
    }
  }

  private static List<Quota> readQuotas(Path directory, List<Integer> userIds)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("perl", "-e"));
    try (InputStream script =
        Objects.requireNonNull(DiskQuotas.class.getResourceAsStream("quota.pl"))) {
      command.add(new String(script.readAllBytes(), StandardCharsets.UTF_8));
    }
    command.addAll(List.of("--", Files.getFileStore(directory).name()));
    userIds.forEach(userId -> command.add(userId.toString()));
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("LC_ALL", "C"); // Perl warns of a locale that is not installed.
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(
          "reading the quotas of directory="
              + directory
              + " ended with exitCode="
              + process.exitValue());
    }
    return output
        .lines()
        .map(line -> line.split(" ", -1))
        .map(
            fields ->
                new Quota(
                    Integer.parseInt(fields[0]),
                    Long.parseLong(fields[1]),
                    Long.parseLong(fields[2])))
        .toList();
  }
}
