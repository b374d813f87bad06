package io.gridcast.wormhole.config;

import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * The configuration of one wormhole, which its launcher encodes. It has no name to resolve.
 *
 * @param controlAddresses the UDP address of each host on the control network
 * @param keyFile the file of {@link WormholeKeys}
 * @param dataDirectory the cell log; no replica may reach it
 * @param watermarkDirectory on another volume, where a restore of the cell log leaves it
 * @param logDirectory the working directory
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
  public static final int VERSION = 2;
  private static final int MAX_PATH_BYTES = 4096;

  public WormholeConfig {
    controlAddresses = List.copyOf(controlAddresses);
    if (controlAddresses.size() != Thresholds.SLOT_COUNT
        || Set.copyOf(controlAddresses).size() != Thresholds.SLOT_COUNT) {
      throw new IllegalArgumentException(
          "control_address=%s must list %s distinct addresses"
              .formatted(controlAddresses, Thresholds.SLOT_COUNT));
    }
  }

  public static WormholeConfig read(Path path) throws IOException {
    return Decoder.decode(Files.readAllBytes(path), WormholeConfig::readFrom);
  }

  private static WormholeConfig readFrom(Decoder in) {
    in.expectVersion("wormhole configuration", VERSION);
    return new WormholeConfig(
        readCore(in),
        CellId.readFrom(in),
        in.getList(Thresholds.SLOT_COUNT, WormholeConfig::readAddress),
        readPath(in),
        readPath(in),
        readPath(in),
        new SocketPaths(readPath(in), in.getBoolean() ? readAddress(in) : null),
        readPath(in),
        Image.readFrom(in),
        in.getCounter());
  }

  private static CoreSettings readCore(Decoder in) {
    return new CoreSettings(
        in.getInt(),
        in.getList(CoreSettings.MAX_SHARDS, Decoder::getInt),
        Duration.ofMillis(in.getCounter()),
        Duration.ofMillis(in.getCounter()),
        Duration.ofMillis(in.getCounter()),
        Duration.ofMillis(in.getCounter()),
        Duration.ofMillis(in.getCounter()),
        Duration.ofMillis(in.getCounter()),
        in.getInt(),
        in.getCounter(),
        in.getInt());
  }

  private static Path readPath(Decoder in) {
    return Path.of(new String(in.getBytes(MAX_PATH_BYTES), StandardCharsets.UTF_8));
  }

  private static InetSocketAddress readAddress(Decoder in) {
    try {
      return new InetSocketAddress(InetAddress.getByAddress(in.getBytes(16)), in.getInt());
    } catch (UnknownHostException e) {
      throw new MalformedDataException(String.valueOf(e.getMessage()));
    }
  }
}
