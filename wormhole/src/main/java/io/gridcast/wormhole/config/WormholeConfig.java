package io.gridcast.wormhole.config;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.ImageManifest;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * The configuration file of one wormhole. {@link #read} resolves relative paths against the file's
 * directory.
 *
 * @param controlAddresses the UDP address of each host on the control network
 * @param keyFile the file of {@link WormholeKeys}
 * @param dataDirectory the cell log; no replica may reach it
 * @param watermarkDirectory on another volume, where a restore of the cell log leaves it
 * @param logDirectory the audit log
 * @param image the image that is used until another is pinned in the cell log
 * @param maxTransferBytesPerSecond the inventory's rate, which caps what the host reports
 */
public record WormholeConfig(
    CoreSettings core,
    CellId cellId,
    List<InetSocketAddress> controlAddresses,
    Path keyFile,
    Path dataDirectory,
    Path watermarkDirectory,
    SocketPaths sockets,
    Path logDirectory,
    Image image,
    long maxTransferBytesPerSecond) {
  /** Of this file and the key file. */
  public static final String VERSION = "1";

  public WormholeConfig {
    controlAddresses = List.copyOf(controlAddresses);
    if (controlAddresses.size() != Thresholds.SLOT_COUNT
        || Set.copyOf(controlAddresses).size() != Thresholds.SLOT_COUNT) {
      throw new IllegalArgumentException(
          "control_address=%s must list %s distinct addresses"
              .formatted(controlAddresses, Thresholds.SLOT_COUNT));
    }
    int applicationCount = image.manifest().applications().size();
    if (applicationCount == 0 || applicationCount > ImageManifest.MAX_APPLICATIONS) {
      throw new IllegalArgumentException(
          "image_application has count=%s, expected 1..%s"
              .formatted(applicationCount, ImageManifest.MAX_APPLICATIONS));
    }
  }

  /** Returns the file of {@code AuditEvent} lines. Older lines are in a file with suffix ".1". */
  public Path getAuditFile() {
    return logDirectory.resolve("audit.log");
  }

  /** Reads a file, or throws {@link IllegalArgumentException} with the key and value at fault. */
  public static WormholeConfig read(Path path) throws IOException {
    PropertiesFile file = new PropertiesFile(path);
    Function<String, Path> resolver =
        text -> path.toAbsolutePath().resolveSibling(text).normalize();
    try {
      WormholeConfig config =
          new WormholeConfig(
              readCore(file),
              file.getValue("cell_id", CellId::parseHex),
              file.getList("control_address", WormholeConfig::parseAddress),
              file.getValue("key_file", resolver),
              file.getValue("data_directory", resolver),
              file.getValue("watermark_directory", resolver),
              new SocketPaths(
                  file.getValue("run_directory", resolver),
                  file.containsKey("link_address")
                      ? file.getValue("link_address", WormholeConfig::parseAddress)
                      : null),
              file.getValue("log_directory", resolver),
              new Image(
                  file.getValue("image_digest", Digest::parseHex),
                  new ImageManifest(
                      file.getValue("image_state_version", Integer::parseInt),
                      file.getList("image_application", Digest::parseHex))),
              file.getValue("max_transfer_bytes_per_s", Long::parseLong));
      file.rejectUnreadKeys();
      return config;
    } catch (IllegalArgumentException e) {
      String message = String.valueOf(e.getMessage());
      throw message.startsWith(path + ":")
          ? e
          : new IllegalArgumentException(path + ": " + message, e);
    }
  }

  private static CoreSettings readCore(PropertiesFile file) {
    Function<String, Duration> millis = text -> Duration.ofMillis(Long.parseLong(text));
    CoreSettings defaults =
        CoreSettings.createDefault(
            file.getValue("host", Integer::parseInt),
            file.getValue(
                "shards",
                text ->
                    Arrays.stream(text.split(",", -1))
                        .map(String::strip)
                        .map(Integer::valueOf)
                        .toList()),
            file.getValue("rebuild_interval_ms", millis, CoreSettings.DEFAULT_REBUILD_INTERVAL));
    return new CoreSettings(
        defaults.host(),
        defaults.shards(),
        defaults.rebuildInterval(),
        file.getValue("rebuild_deadline_ms", millis, defaults.rebuildDeadline()),
        file.getValue("election_timeout_ms", millis, defaults.electionTimeout()),
        file.getValue("host_timeout_ms", millis, defaults.hostTimeout()),
        file.getValue("cold_start_timeout_ms", millis, defaults.coldStartTimeout()),
        file.getValue("max_clock_skew_ms", millis, defaults.maxClockSkew()),
        file.getValue("max_transfers_per_host", Integer::parseInt, defaults.maxTransfersPerHost()),
        file.getValue("control_bytes_per_s", Long::parseLong, defaults.controlBytesPerSecond()),
        file.getValue("segment_bytes", Integer::parseInt, defaults.segmentBytes()));
  }

  private static InetSocketAddress parseAddress(String text) {
    int colonIndex = text.lastIndexOf(':');
    if (colonIndex < 1) {
      throw new IllegalArgumentException("expected HOST:PORT");
    }
    InetSocketAddress address =
        new InetSocketAddress(
            text.substring(0, colonIndex), Integer.parseInt(text.substring(colonIndex + 1)));
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("the host name does not resolve");
    }
    return address;
  }
}
