package io.gridcast.bench.workload;

import io.gridcast.bench.workload.Traffic.Burst;
import io.gridcast.bench.workload.Traffic.Payload;
import io.gridcast.bench.workload.Workload.Expectations;
import io.gridcast.bench.workload.Workload.State;
import io.gridcast.grid.message.RecordWrite;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.TomlSection;
import io.gridcast.wormhole.api.Thresholds;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads workload files. An unknown key or a value out of range is an error that names both. */
public final class WorkloadReader {
  private static final double MIN_SECONDS = 0.001;
  private static final double MAX_SECONDS = 7 * 24 * 3600;
  private static final double MAX_MILLIS = MAX_SECONDS * 1000;
  private static final int MAX_CLIENTS = 1_000_000;
  private static final int MAX_FOLLOWERS = 1000;
  private static final double MAX_DELAY_MILLIS = 1000;
  private static final Pattern WORST = Pattern.compile("worst:([1-" + Thresholds.SLOT_COUNT + "])");

  private final TomlSection root;
  private final Overrides overrides;
  private final double durationSeconds;
  private final Topology topology;
  private final Network network;

  /** Command-line changes to a workload; a null duration keeps the file's. */
  public record Overrides(
      @Nullable Double durationSeconds,
      boolean overwritesState,
      @Nullable String extensionJar,
      boolean breaksDownTime) {
    public static final Overrides NONE = new Overrides(null, false);

    public Overrides(@Nullable Double durationSeconds, boolean overwritesState) {
      this(durationSeconds, overwritesState, null, false);
    }

    public Overrides {
      if (durationSeconds != null
          && !(durationSeconds >= MIN_SECONDS && durationSeconds <= MAX_SECONDS)) {
        throw new ConfigurationException(
            "duration=" + durationSeconds + " is outside " + MIN_SECONDS + " to " + MAX_SECONDS);
      }
    }
  }

  private WorkloadReader(TomlSection root, Overrides overrides) {
    this.root = root;
    this.overrides = overrides;
    this.durationSeconds =
        Objects.requireNonNullElse(
            overrides.durationSeconds(), root.getDouble("duration_s", MIN_SECONDS, MAX_SECONDS));
    int groupCount = root.getInt("groups", 1, 10_000);
    this.topology =
        new Topology(
            groupCount,
            root.getInt("substations", groupCount, MAX_CLIENTS),
            root.getInt("consoles", 0, MAX_CLIENTS),
            Math.min(groupCount, root.getInt("groups_per_console", 1, Integer.MAX_VALUE, 4)),
            root.getInt("followers", 0, MAX_FOLLOWERS, 0));
    this.network = readNetwork(root.getSection("network"));
  }

  public static Workload read(Path file, Overrides overrides) {
    return TomlSection.read(file, root -> new WorkloadReader(root, overrides).readWorkload());
  }

  /** Like {@link #read}, for text that error messages call {@code source}. */
  public static Workload parse(String source, String text, Overrides overrides) {
    return TomlSection.parse(
        source, text, root -> new WorkloadReader(root, overrides).readWorkload());
  }

  private Workload readWorkload() {
    List<State> states = root.getSections("state").stream().map(this::readState).toList();
    Traffic traffic = readTraffic();
    for (State state : states) {
      if (states.stream()
          .anyMatch(
              other ->
                  (other.recordBytes() != state.recordBytes()
                          || other.isSeeded() != state.isSeeded())
                      && !Collections.disjoint(other.groups(), state.groups()))) {
        throw root.createError("state", "expected one record_bytes and one seeded for each group");
      }
    }
    if ((traffic.overwritesState() || traffic.recordFraction() > 0)
        && states.stream().allMatch(state -> state.byteCount() == 0)) {
      throw root.createError("state", "there is no preloaded state to overwrite");
    }
    List<Fault> faults = new ArrayList<>();
    for (TomlSection section : root.getSections("fault")) {
      faults.add(readFault(faults.size(), section));
    }
    return new Workload(
        root.getLong("seed", Long.MIN_VALUE, Long.MAX_VALUE, 1),
        durationSeconds,
        root.getDouble("warmup_s", 0, MAX_SECONDS, 20),
        topology,
        root.getInt("shards", 1, topology.groupCount(), 0),
        ShardMap.createUnshared(topology.listGroups()),
        traffic,
        root.getDouble("rebuild_interval_s", 0, MAX_SECONDS, 180),
        states,
        network,
        readDisk(root.getSection("disk")),
        hasSeparateWormholes(),
        List.copyOf(faults),
        readExpectations(root.getSection("expect")),
        overrides.extensionJar() == null ? null : Path.of(overrides.extensionJar()),
        overrides.breaksDownTime());
  }

  private Traffic readTraffic() {
    double commandFraction = root.getDouble("command_fraction", 0, 1, 0.05);
    long coveredGroupCount = (long) topology.consoleCount() * topology.groupsPerConsole();
    if (commandFraction > 0 && coveredGroupCount < topology.groupCount()) {
      throw root.createError(
          "consoles",
          "group " + coveredGroupCount + " has no console for command_fraction=" + commandFraction);
    }
    boolean hasPointLists = root.getBoolean("point_lists", false);
    int maxPointCount = hasPointLists ? WorkloadPointList.MAX_MEASUREMENT_COUNT : 65_536;
    int pointCount = root.getInt("points_per_substation", 1, maxPointCount, 200);
    return new Traffic(
        root.getDouble("rate_per_s", 0.001, 10_000_000),
        commandFraction,
        root.getDouble("alarm_fraction", 0, 1, 0.02),
        root.getDouble("record_fraction", 0, 1, 0),
        root.getDouble("group_skew", 0, 10, 0),
        root.getDouble("point_skew", 0, 10, 1),
        pointCount,
        hasPointLists,
        readPayloads(),
        root.getSections("burst").stream().map(this::readBurst).toList(),
        root.getSections("avalanche").stream()
            .map(section -> readAvalanche(section, pointCount))
            .toList(),
        overrides.overwritesState());
  }

  private List<Payload> readPayloads() {
    if (!root.hasKey("payload")) {
      return List.of(new Payload(200, 1));
    }
    List<Payload> payloads =
        root.getSections("payload").stream()
            .map(
                section ->
                    new Payload(
                        section.getInt("bytes", 16, 65_536),
                        section.getDouble("weight", 0, 1_000_000, 1)))
            .toList();
    if (payloads.stream().allMatch(payload -> payload.weight() == 0)) {
      throw root.createError("payload", "expected at least one size with a positive weight");
    }
    return payloads;
  }

  private State readState(TomlSection section) {
    long byteCount = (long) (section.getDouble("mib", 0, 1 << 20) * (1 << 20));
    int recordBytes =
        section.hasKey("record_bytes")
            ? section.getInt("record_bytes", 1, RecordWrite.MAX_DATA_BYTES)
            : 0;
    if (recordBytes > 0
        && byteCount / (recordBytes + RecordLayout.STORED_OVERHEAD_BYTES) >= Integer.MAX_VALUE) {
      throw section.createError("record_bytes", "expected fewer than 2^31 records in a group");
    }
    return new State(
        readGroups(section), byteCount, recordBytes, section.getBoolean("seeded", false));
  }

  private boolean hasSeparateWormholes() {
    return root.getBoolean("separate_wormholes", false);
  }

  private static Network readNetwork(TomlSection section) {
    List<Integer> siteSizes =
        section.hasKey("sites")
            ? section.getIntList("sites", 1, Thresholds.SLOT_COUNT)
            : List.of(Thresholds.SLOT_COUNT);
    if (siteSizes.stream().mapToInt(Integer::intValue).sum() != Thresholds.SLOT_COUNT) {
      throw section.createError(
          "sites", "expected host counts that add up to " + Thresholds.SLOT_COUNT);
    }
    double siteMillis = section.getDouble("site_round_trip_ms", 0, MAX_DELAY_MILLIS, 0);
    if (siteMillis > 0 && siteSizes.size() == 1) {
      throw section.createError("site_round_trip_ms", "expected two or more sites");
    }
    return new Network(
        siteSizes,
        siteMillis,
        section.getDouble("client_round_trip_ms", 0, MAX_DELAY_MILLIS, 0),
        section.getDouble("client_loss_percent", 0, 50, 0));
  }

  private static Workload.Disk readDisk(TomlSection section) {
    return new Workload.Disk(
        section.getDouble("read_delay_ms", 0, MAX_DELAY_MILLIS, 0),
        section.getDouble("sync_delay_ms", 0, MAX_DELAY_MILLIS, 0),
        section.getDouble("operations_per_s", 10, 1_000_000, 0));
  }

  private Traffic.Avalanche readAvalanche(TomlSection section, int pointCount) {
    double startSeconds = readStart(section);
    double endSeconds = startSeconds + section.getDouble("for_s", MIN_SECONDS, MAX_SECONDS);
    if (endSeconds > durationSeconds) {
      throw section.createError("for_s", "expected an end within duration_s=" + durationSeconds);
    }
    int alarmCount = section.getInt("alarms", 1, 65_536);
    if (alarmCount > pointCount) {
      throw section.createError("alarms", "exceeds points_per_substation=" + pointCount);
    }
    return new Traffic.Avalanche(startSeconds, endSeconds, readGroups(section), alarmCount);
  }

  private Burst readBurst(TomlSection section) {
    double startSeconds = readStart(section);
    return new Burst(
        startSeconds,
        startSeconds + section.getDouble("for_s", MIN_SECONDS, MAX_SECONDS),
        readGroups(section),
        section.getDouble("multiplier", 0, 10_000));
  }

  /** Asks only for the keys that the kind takes, so that any other is reported as unknown. */
  private Fault readFault(int index, TomlSection section) {
    FaultKind kind = section.getParsed("kind", WorkloadReader::parseKind);
    double startSeconds = readStart(section);
    double lengthSeconds = section.getDouble("for_s", MIN_SECONDS, MAX_SECONDS, MAX_SECONDS);
    if (kind == FaultKind.HOSTILE_HOST && !hasSeparateWormholes()) {
      throw section.createError("kind", "expected separate_wormholes = true");
    }
    boolean namesReplicas =
        kind.targetsReplicas() || (kind.targetsHosts() && kind != FaultKind.PARTITION_SITE);
    int worstCount = 0;
    List<Integer> slots = List.of();
    if (kind == FaultKind.PARTITION_SITE) {
      slots = readSiteSlots(section);
      worstCount = slots.isEmpty() ? 1 : 0;
    } else if (namesReplicas && kind != FaultKind.HOSTILE_HOST && section.isString("replicas")) {
      worstCount = section.getParsed("replicas", WorkloadReader::parseWorstCount);
    } else if (namesReplicas) {
      slots = readIndexes(section, "replicas", Thresholds.SLOT_COUNT);
    }
    return new Fault(
        index,
        kind,
        startSeconds,
        Math.min(durationSeconds, startSeconds + lengthSeconds),
        kind == FaultKind.PARTITION_CLIENTS || kind == FaultKind.HOSTILE_HOST
            ? topology.listGroups()
            : readGroups(section),
        slots,
        worstCount,
        kind == FaultKind.HOSTILE_HOST
            || (kind.isAttack() && section.getBoolean("reinfect", false)),
        kind == FaultKind.SLOW && section.hasKey("delay_ms")
            ? OptionalDouble.of(section.getDouble("delay_ms", 0, MAX_MILLIS))
            : OptionalDouble.empty(),
        kind == FaultKind.FLOOD ? section.getDouble("multiplier", 0, 1_000_000, 10) : 0,
        kind.addsClients() ? section.getInt("count", 1, 1000) : 0,
        kind == FaultKind.PARTITION_CLIENTS ? section.getDouble("fraction", 0.001, 1) : 0);
  }

  /** Returns no slot for "worst", which is resolved when the fault starts. */
  private List<Integer> readSiteSlots(TomlSection section) {
    int siteCount = network.siteSizes().size();
    if (siteCount == 1) {
      throw section.createError("kind", "expected two or more sites in [network]");
    }
    if (!section.isString("site")) {
      return network.listSlots(section.getInt("site", 0, siteCount - 1));
    }
    if (!section.getString("site").equals("worst")) {
      throw section.createError("site", "expected a site's index or \"worst\"");
    }
    return List.of();
  }

  private double readStart(TomlSection section) {
    double startSeconds = section.getDouble("at_s", 0, MAX_SECONDS);
    if (startSeconds >= durationSeconds) {
      throw section.createError("at_s", "expected a time before duration_s=" + durationSeconds);
    }
    return startSeconds;
  }

  private List<Integer> readGroups(TomlSection section) {
    if (section.isString("groups") && !section.getString("groups").equals("all")) {
      throw section.createError("groups", "expected \"all\" or a list of group indexes");
    }
    return section.isString("groups") || !section.hasKey("groups")
        ? topology.listGroups()
        : readIndexes(section, "groups", topology.groupCount());
  }

  private static List<Integer> readIndexes(TomlSection section, String key, int count) {
    List<Integer> indexes = section.getIntList(key, 0, count - 1);
    if (indexes.isEmpty() || Set.copyOf(indexes).size() != indexes.size()) {
      throw section.createError(key, "expected one or more distinct indexes");
    }
    return indexes;
  }

  private static Expectations readExpectations(TomlSection section) {
    double unbounded = Double.POSITIVE_INFINITY;
    long maxLateCount = section.getLong("max_late", Expectations.UNLIMITED, Long.MAX_VALUE, 0);
    double deadlineMillis = section.getDouble("deadline_ms", 0.001, MAX_MILLIS, 200);
    return new Expectations(
        deadlineMillis,
        maxLateCount,
        section.getLong("max_late_commands", Expectations.UNLIMITED, Long.MAX_VALUE, maxLateCount),
        section.getDouble("p99_ms", 0, MAX_MILLIS, unbounded),
        section.getDouble("max_ms", 0, MAX_MILLIS, unbounded),
        section.getDouble("rebuild_s", 0, MAX_SECONDS, unbounded),
        section.getLong("min_rebuilds", 0, Long.MAX_VALUE, 0),
        section.getDouble("max_floor_ratio", 0, 1_000_000, unbounded),
        section.getDouble("avalanche_deadline_ms", 0.001, MAX_MILLIS, deadlineMillis));
  }

  private static FaultKind parseKind(String text) {
    List<String> keys = Arrays.stream(FaultKind.values()).map(FaultKind::getKey).toList();
    if (!keys.contains(text)) {
      throw new IllegalArgumentException("expected one of " + String.join(", ", keys));
    }
    return FaultKind.values()[keys.indexOf(text)];
  }

  private static int parseWorstCount(String text) {
    Matcher matcher = WORST.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected a list of indexes, or \"worst:N\" with N from 1 to " + Thresholds.SLOT_COUNT);
    }
    return Integer.parseInt(matcher.group(1));
  }
}
