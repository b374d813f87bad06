package io.gridcast.provisioning.config;

import io.gridcast.protocol.GroupLimits;
import io.gridcast.wormhole.api.Thresholds;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.tomlj.Toml;

/** The TOML form of an {@link Inventory}, which docs/tasks/deployment.md describes. */
public final class InventoryFile {
  private static final int VERSION = 1;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
  private static final String OCTET = "(25[0-5]|2[0-4]\\d|1\\d\\d|[1-9]?\\d)";
  private static final Pattern ADDRESS =
      Pattern.compile(
          String.join(
              "|",
              "(?!0\\.0\\.0\\.0$)(" + OCTET + "\\.){3}" + OCTET,
              "[0-9A-Fa-f]*:[0-9A-Fa-f]*:[0-9A-Fa-f:.]+",
              "(?=.*[A-Za-z])[A-Za-z0-9][A-Za-z0-9.-]{0,252}"));

  private InventoryFile() {}

  public static Inventory read(Path file) {
    return read(file, List.of());
  }

  /** A host with a site and no {@code cell} key keeps the cell that it has in {@code deployed}. */
  public static Inventory read(Path file, List<HostSpec> deployed) {
    return TomlSection.read(file, root -> parseInventory(root, deployed));
  }

  public static String format(Inventory inventory) {
    RecoverySpec recovery = inventory.recovery();
    StringBuilder text = new StringBuilder();
    text.append(
        """
        version = %s
        groups = %s
        substations = %s
        consoles = %s
        groups_per_console = %s
        round_trip_ms = %s%s

        [recovery]
        rebuild_interval_s = %s%s
        state_mib = %s
        stream_mib = %s
        retention_s = %s
        link_mbit_s = %s
        transfers_per_host = %s
        reimage_command = %s
        replica_wrapper = %s

        [isolation]
        control_namespace = "%s"
        first_user_id = %s
        replica_memory_mib = %s
        """
            .formatted(
                VERSION,
                inventory.initialGroupCount(),
                inventory.substationCount(),
                inventory.consoleCount(),
                inventory.groupsPerConsole(),
                formatNumber(inventory.roundTripMillis()),
                formatUnlessZero("shards", inventory.shardsPerCell()),
                formatNumber(recovery.rebuildIntervalSeconds()),
                formatUnlessZero("rebuild_deadline_s", recovery.rebuildDeadlineSeconds()),
                recovery.stateMib(),
                recovery.streamMib(),
                recovery.retentionSeconds(),
                formatNumber(recovery.linkMbitPerSecond()),
                recovery.transfersPerHost(),
                formatStrings(recovery.reimageCommand()),
                formatStrings(recovery.replicaWrapper()),
                inventory.isolation().controlNamespace(),
                inventory.isolation().firstUserId(),
                inventory.isolation().replicaMemoryMib()));
    inventory.isolation().waivers().forEach(waiver -> text.append(waiver.getKey() + " = true\n"));
    ReimageSpec reimage = inventory.isolation().reimage();
    if (!reimage.equals(ReimageSpec.DEFAULT)) {
      text.append("fence_command = " + formatStrings(reimage.fenceCommand()) + "\n");
      text.append("reimage_period_s = " + reimage.periodSeconds() + "\n");
    }
    for (HostSpec host : inventory.hosts()) {
      appendHost(text, host);
    }
    return text.toString();
  }

  private static void appendHost(StringBuilder text, HostSpec host) {
    text.append(
        """

        [[host]]
        name = "%s"
        cell = %s
        address = "%s"
        control_address = "%s"
        base_port = %s
        """
            .formatted(
                host.name(), host.cell(), host.address(), host.controlAddress(), host.basePort()));
    if (host.hasSeparateWormhole()) {
      text.append("wormhole_address = \"" + host.wormholeAddress() + "\"\n");
    }
    if (!host.site().isEmpty()) {
      text.append("site = \"" + host.site() + "\"\n");
    }
  }

  /** Formats a TOML list of strings. */
  public static String formatStrings(List<?> values) {
    return values.stream()
        .map(value -> "\"" + Toml.tomlEscape(value.toString()) + "\"")
        .collect(Collectors.joining(", ", "[", "]"));
  }

  /** Returns a further line, or nothing for a value that is derived from the others. */
  private static String formatUnlessZero(String key, double value) {
    return value == 0 ? "" : "\n" + key + " = " + formatNumber(value);
  }

  private static String formatNumber(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }

  private static Inventory parseInventory(TomlSection root, List<HostSpec> deployed) {
    root.getInt("version", VERSION, VERSION, VERSION);
    int groupCount = root.getInt("groups", 1, Inventory.MAX_GROUPS);
    int basePort = parseBasePort(root, Inventory.DEFAULT_BASE_PORT);
    List<TomlSection> hostSections = root.getSections("host");
    List<HostSpec> hosts = parseHosts(hostSections, basePort, deployed);
    Inventory inventory =
        new Inventory(
            groupCount,
            root.getInt("substations", 0, Inventory.MAX_CLIENTS, 0),
            root.getInt("consoles", 0, Inventory.MAX_CLIENTS, 0),
            root.getInt(
                "groups_per_console",
                1,
                Inventory.MAX_GROUPS,
                Inventory.DEFAULT_GROUPS_PER_CONSOLE),
            root.getDouble("round_trip_ms", 0, 1000, Inventory.DEFAULT_ROUND_TRIP_MILLIS),
            parseRecovery(root.getSection("recovery")),
            parseIsolation(root.getSection("isolation")),
            hosts,
            root.getInt("shards", 1, Inventory.MAX_GROUPS_PER_CELL, 0),
            Map.of());
    root.rejectUnknownKeys();
    validateCells(inventory, root);
    for (int index = 0; index < hosts.size(); index++) {
      validateHost(inventory, index, hostSections.get(index));
      if (hosts.get(index).hasSeparateWormhole()) {
        validateWormhole(inventory, index, hostSections.get(index));
      }
    }
    return inventory;
  }

  private static int parseBasePort(TomlSection section, int defaultPort) {
    return section.getInt("base_port", Inventory.MIN_PORT, Inventory.MAX_PORT, defaultPort);
  }

  private static List<HostSpec> parseHosts(
      List<TomlSection> sections, int basePort, List<HostSpec> deployed) {
    List<HostSpec> hosts = new ArrayList<>();
    Map<String, Integer> fixedCells = new HashMap<>();
    deployed.forEach(host -> fixedCells.put(host.name(), host.cell()));
    for (TomlSection section : sections) {
      HostSpec host = parseHost(section, hosts.size(), basePort);
      hosts.add(host);
      if (section.hasKey("cell")) {
        fixedCells.put(host.name(), host.cell());
      }
    }
    if (hosts.stream().allMatch(host -> host.site().isEmpty())) {
      return hosts;
    }
    Map<String, String> spellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (int index = 0; index < hosts.size(); index++) {
      String site = hosts.get(index).site();
      if (site.isEmpty()) {
        throw sections
            .get(index)
            .createError("site", "expected a site, since other hosts have one");
      }
      // Two spellings would count as two failure domains.
      if (!spellings.computeIfAbsent(site, key -> site).equals(site)) {
        throw sections
            .get(index)
            .createError("site", "another host spells it " + spellings.get(site));
      }
    }
    return CellAssignment.assignCells(hosts, fixedCells);
  }

  private static HostSpec parseHost(TomlSection section, int index, int basePort) {
    return new HostSpec(
        parseName(section, "name", "host-" + index),
        section.getInt("cell", 0, Inventory.MAX_GROUPS - 1, index / Thresholds.SLOT_COUNT),
        parseAddress(section, "address"),
        parseAddress(section, "control_address"),
        parseBasePort(section, basePort),
        section.hasKey("wormhole_address") ? parseAddress(section, "wormhole_address") : "",
        section.hasKey("site") ? parseName(section, "site", "") : "");
  }

  private static String parseName(TomlSection section, String key, String defaultName) {
    String name = section.getString(key, defaultName).strip();
    if (!NAME.matcher(name).matches()) {
      throw section.createError(key, "expected up to 63 ASCII letters, digits, '.', '_' and '-'");
    }
    return name;
  }

  private static String parseAddress(TomlSection section, String key) {
    String address = section.getString(key).strip();
    if (!ADDRESS.matcher(address).matches()) {
      throw section.createError(key, "expected a host's IP address or name, without a port");
    }
    return address.toLowerCase(Locale.ROOT);
  }

  private static RecoverySpec parseRecovery(TomlSection section) {
    RecoverySpec defaults = RecoverySpec.DEFAULT;
    return new RecoverySpec(
        section.getDouble(
            "rebuild_interval_s",
            0,
            RecoverySpec.MAX_INTERVAL_SECONDS,
            defaults.rebuildIntervalSeconds()),
        section.getDouble(
            "rebuild_deadline_s",
            1,
            RecoverySpec.MAX_INTERVAL_SECONDS,
            section.hasKey("rebuild_interval_s") ? 0 : defaults.rebuildDeadlineSeconds()),
        section.getLong("state_mib", 0, RecoverySpec.MAX_STATE_MIB, defaults.stateMib()),
        section.getInt(
            "stream_mib", GroupLimits.MIN_STREAM_MIB, GroupLimits.MAX_VALUE, defaults.streamMib()),
        section.getInt("retention_s", 1, GroupLimits.MAX_VALUE, defaults.retentionSeconds()),
        section.getDouble(
            "link_mbit_s", 1, RecoverySpec.MAX_LINK_MBIT_PER_SECOND, defaults.linkMbitPerSecond()),
        section.getInt(
            "transfers_per_host",
            RecoverySpec.MIN_TRANSFERS_PER_HOST,
            RecoverySpec.MAX_TRANSFERS_PER_HOST,
            defaults.transfersPerHost()),
        parseCommand(section, "reimage_command"),
        parseCommand(section, "replica_wrapper"));
  }

  private static List<String> parseCommand(TomlSection section, String key) {
    return section.hasKey(key) ? section.getStringList(key) : List.of();
  }

  private static IsolationSpec parseIsolation(TomlSection section) {
    IsolationSpec defaults = IsolationSpec.DEFAULT;
    return new IsolationSpec(
        parseName(section, "control_namespace", defaults.controlNamespace()),
        section.getInt("first_user_id", 1000, 2_000_000_000, defaults.firstUserId()),
        section.getInt("replica_memory_mib", 1024, 1 << 20, defaults.replicaMemoryMib()),
        Arrays.stream(Waiver.values())
            .filter(waiver -> section.getBoolean(waiver.getKey(), false))
            .toList(),
        parseReimage(section));
  }

  private static ReimageSpec parseReimage(TomlSection section) {
    int periodSeconds =
        section.getInt(
            "reimage_period_s",
            0,
            ReimageSpec.MAX_PERIOD_SECONDS,
            ReimageSpec.DEFAULT.periodSeconds());
    if (periodSeconds > 0 && periodSeconds < ReimageSpec.MIN_PERIOD_SECONDS) {
      throw section.createError(
          "reimage_period_s", "expected 0, or at least " + ReimageSpec.MIN_PERIOD_SECONDS);
    }
    return new ReimageSpec(parseCommand(section, "fence_command"), periodSeconds);
  }

  private static void validateCells(Inventory inventory, TomlSection root) {
    int lastCell = inventory.hosts().stream().mapToInt(HostSpec::cell).max().orElse(0);
    for (int cell = 0; cell <= lastCell; cell++) {
      int hostCount = inventory.getCellHosts(cell).size();
      if (hostCount != Thresholds.SLOT_COUNT) {
        throw root.createError(
            "[[host]]",
            "cell=" + cell + " has " + hostCount + " hosts; expected " + Thresholds.SLOT_COUNT);
      }
    }
    int cellCount = inventory.getCellCount();
    if (inventory.getCellGroups(0).size() > Inventory.MAX_GROUPS_PER_CELL) {
      throw root.createError(
          "groups",
          "expected 1 to %s groups for each of the %s cells"
              .formatted(Inventory.MAX_GROUPS_PER_CELL, cellCount));
    }
    int maxShardCount = inventory.groupCount();
    if (inventory.shardsPerCell() > maxShardCount) {
      throw root.createError("shards", "expected at most the " + maxShardCount + " groups");
    }
  }

  private static void validateHost(Inventory inventory, int index, TomlSection section) {
    HostSpec host = inventory.hosts().get(index);
    int lastPort = getLastPort(inventory, host);
    if (lastPort > Inventory.MAX_PORT) {
      throw section.createError("base_port", "the last port=" + lastPort + " exceeds 65535");
    }
    for (HostSpec other : inventory.hosts().subList(0, index)) {
      if (other.name().equalsIgnoreCase(host.name())) {
        throw section.createError("name", "another host has the name " + other.name());
      }
      if (other.address().equals(host.address())
          && !Collections.disjoint(collectPorts(inventory, host), collectPorts(inventory, other))) {
        throw section.createError(
            "address", other.name() + " has the same address and overlapping ports");
      }
      if (other.controlAddress().equals(host.controlAddress())
          && other.basePort() == host.basePort()) {
        throw section.createError(
            "control_address", other.name() + " has the same control address and port");
      }
    }
  }

  private static void validateWormhole(Inventory inventory, int index, TomlSection section) {
    HostSpec host = inventory.hosts().get(index);
    if (!host.wormholeAddress().matches("[0-9.]+|.*:.*")) {
      throw section.createError("wormhole_address", "expected an IP address");
    }
    if (host.basePort() + HostSpec.LINK_PORT_COUNT > Inventory.MAX_PORT) {
      throw section.createError("base_port", "the wormhole's last port exceeds 65535");
    }
    if (!inventory.recovery().replicaWrapper().isEmpty()) {
      throw section.createError("wormhole_address", "it excludes replica_wrapper");
    }
    for (HostSpec other : inventory.hosts()) {
      if (other.address().equals(host.wormholeAddress())) {
        throw section.createError(
            "wormhole_address", other.name() + " runs replicas at this address");
      }
      if (!other.name().equals(host.name())
          && other.wormholeAddress().equals(host.wormholeAddress())
          && Math.abs(other.basePort() - host.basePort()) < HostSpec.LINK_PORT_COUNT) {
        throw section.createError(
            "wormhole_address", other.name() + " has the same address and overlapping ports");
      }
    }
  }

  private static Set<Integer> collectPorts(Inventory inventory, HostSpec host) {
    Set<Integer> ports =
        new HashSet<>(host.listReplicaPorts(inventory.getCellGroups(host.cell()).size()));
    ports.add(host.basePort());
    return ports;
  }

  private static int getLastPort(Inventory inventory, HostSpec host) {
    return host.basePort() + HostSpec.getPortCount(inventory.getCellGroups(host.cell()).size()) - 1;
  }
}
