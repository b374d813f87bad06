package io.gridcast.replica.process;

import io.gridcast.base.Decoder;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Placement;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The configuration file of one shard's replicas, in the format of {@link Properties}. It holds no
 * secret.
 *
 * @param descriptor the cell's keys and the shard's own addresses. Its number is the shard's id.
 */
public record ReplicaConfig(
    GroupDescriptor descriptor,
    Placement placement,
    long hedgeDelayNanos,
    long checkpointIntervalMicros,
    GroupLimits limits) {
  private static final int VERSION = 1;
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  public ReplicaConfig {
    if (placement.findShard(descriptor.group()) == null) {
      throw new IllegalArgumentException("the placement has no shard=" + descriptor.group());
    }
  }

  /** Returns the name of a shard's file in a configuration directory. */
  public static String getFileName(int shard) {
    return "shard-" + shard + ".properties";
  }

  /**
   * Reads a UTF-8 file.
   *
   * @throws IllegalArgumentException naming the file, key and value that are invalid
   */
  public static ReplicaConfig read(Path file) throws IOException {
    String text;
    try {
      text = Files.readString(file);
    } catch (IOException e) {
      throw new IOException(
          "cannot read " + file + " as UTF-8 text: " + e.getClass().getSimpleName(), e);
    }
    try {
      Properties properties = new Properties();
      properties.load(
          new StringReader(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text));
      Map<String, String> values = new HashMap<>();
      for (String name : properties.stringPropertyNames()) {
        values.put(name, properties.getProperty(name).strip());
      }
      return parse(new NamedValues(values));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  /** Writes the file. Equal configurations give equal bytes. */
  public void write(Path file) throws IOException {
    Properties properties = new Properties();
    properties.setProperty("version", Integer.toString(VERSION));
    properties.setProperty("shard", Integer.toString(descriptor.group()));
    properties.setProperty("placement", HexFormat.of().formatHex(placement.encode()));
    properties.setProperty("authority_key", descriptor.authorityKey().toString());
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      InetSocketAddress address = descriptor.addresses().get(slot);
      properties.setProperty("slot." + slot + ".host", address.getHostString());
      properties.setProperty("slot." + slot + ".port", Integer.toString(address.getPort()));
      properties.setProperty(
          "slot." + slot + ".wormhole_key", descriptor.wormholeKeys().get(slot).toString());
    }
    properties.setProperty("hedge_delay_ns", Long.toString(hedgeDelayNanos));
    properties.setProperty("checkpoint_interval_us", Long.toString(checkpointIntervalMicros));
    properties.setProperty("state_mib", Integer.toString(limits.stateMib()));
    properties.setProperty("stream_mib", Integer.toString(limits.streamMib()));
    properties.setProperty("retention_s", Integer.toString(limits.retentionSeconds()));

    StringWriter text = new StringWriter();
    properties.store(text, null);
    Files.writeString(
        file,
        text.toString()
            .lines()
            .filter(line -> !line.startsWith("#"))
            .sorted()
            .collect(Collectors.joining("\n", "", "\n")));
  }

  public Placement.Shard getShard() {
    return placement.getShard(descriptor.group());
  }

  /** Returns where the replica of {@code slot} accepts links: at each port of the shard. */
  public List<InetSocketAddress> listListenAddresses(int slot, int endpoint) {
    InetSocketAddress host = placement.hosts().get(slot);
    return getShard().portOffsets().stream()
        .map(offset -> GroupDescriptor.getEndpointPort(host.getPort() + offset, endpoint))
        .map(port -> InetSocketAddress.createUnresolved(host.getHostString(), port))
        .toList();
  }

  public ReplicaSettings createSettings(int slot) {
    return new ReplicaSettings(
        placement,
        getShard().id(),
        slot,
        descriptor.authorityKey(),
        hedgeDelayNanos,
        checkpointIntervalMicros,
        ReplicaSettings.DEFAULT_MAX_DIRECT_REQUESTS_PER_SECOND,
        ReplicaSettings.DEFAULT_MAX_UNAPPLIED_ENTRIES,
        limits);
  }

  private static ReplicaConfig parse(NamedValues values) {
    values.takeNumber("version", VERSION, VERSION);
    List<InetSocketAddress> addresses = new ArrayList<>();
    List<VerificationKey> wormholeKeys = new ArrayList<>();
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      String prefix = "slot." + slot;
      // State transfer uses the next port.
      int port = (int) values.takeNumber(prefix + ".port", 1, 65534);
      addresses.add(
          values.take(prefix + ".host", host -> InetSocketAddress.createUnresolved(host, port)));
      wormholeKeys.add(values.take(prefix + ".wormhole_key", VerificationKey::parseHex));
    }
    ReplicaConfig config =
        new ReplicaConfig(
            new GroupDescriptor(
                (int) values.takeNumber("shard", 0, Integer.MAX_VALUE),
                addresses,
                wormholeKeys,
                values.take("authority_key", VerificationKey::parseHex)),
            values.take(
                "placement",
                hex -> Decoder.decode(HexFormat.of().parseHex(hex), Placement::readFrom)),
            values.takeNumber("hedge_delay_ns", 1, TimeUnit.MINUTES.toNanos(1)),
            values.takeNumber("checkpoint_interval_us", 1, TimeUnit.DAYS.toMicros(1)),
            new GroupLimits(
                (int) values.takeNumber("state_mib", 1, GroupLimits.MAX_VALUE),
                (int) values.takeNumber("stream_mib", 1, GroupLimits.MAX_VALUE),
                (int) values.takeNumber("retention_s", 1, GroupLimits.MAX_VALUE)));
    values.rejectUnknown();
    return config;
  }
}
