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
  private static final Pattern WORST = Pattern.compile("worst:([1-" + Thresholds.SLOT_COUNT + "])");

  private final TomlSection root;
  private final Overrides overrides;
  private final double durationSeconds;
  private final Topology topology;

  /** Command-line changes to a workload; a null duration keeps the file's. */
  public record Overrides(
      @Nullable Double durationSeconds, boolean overwritesState, @Nullable String extensionJar) {
    public static final Overrides NONE = new Overrides(null, false);

    public Overrides(@Nullable Double durationSeconds, boolean overwritesState) {
      this(durationSeconds, overwritesState, null);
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
            Math.min(groupCount, root.getInt("groups_per_console", 1, Integer.MAX_VALUE, 4)));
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
                  other.recordBytes() != state.recordBytes()
                      && !Collections.disjoint(other.groups(), state.groups()))) {
        throw root.createError("state", "expected one record_bytes for each group");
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
        List.copyOf(faults),
        readExpectations(root.getSection("expect")),
        overrides.extensionJar() == null ? null : Path.of(overrides.extensionJar()));
  }

  private Traffic readTraffic() {
    double commandFraction = root.getDouble("command_fraction", 0, 1, 0.05);
    long coveredGroupCount = (long) topology.consoleCount() * topology.groupsPerConsole();
    if (commandFraction > 0 && coveredGroupCount < topology.groupCount()) {
      throw root.createError(
          "consoles",
          "group " + coveredGroupCount + " has no console for command_fraction=" + commandFraction);
    }
    return new Traffic(
        root.getDouble("rate_per_s", 0.001, 10_000_000),
        commandFraction,
        root.getDouble("alarm_fraction", 0, 1, 0.02),
        root.getDouble("record_fraction", 0, 1, 0),
        root.getDouble("group_skew", 0, 10, 0),
        root.getDouble("point_skew", 0, 10, 1),
        root.getInt("points_per_substation", 1, 65_536, 200),
        readPayloads(),
        root.getSections("burst").stream().map(this::readBurst).toList(),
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
    return new State(readGroups(section), byteCount, recordBytes);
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
    boolean isClientFault = kind.addsClients();
    boolean selectsWorst = !isClientFault && section.isString("replicas");
    return new Fault(
        index,
        kind,
        startSeconds,
        Math.min(durationSeconds, startSeconds + lengthSeconds),
        readGroups(section),
        isClientFault || selectsWorst
            ? List.of()
            : readIndexes(section, "replicas", Thresholds.SLOT_COUNT),
        selectsWorst ? section.getParsed("replicas", WorkloadReader::parseWorstCount) : 0,
        kind.isAttack() && section.getBoolean("reinfect", false),
        kind == FaultKind.SLOW && section.hasKey("delay_ms")
            ? OptionalDouble.of(section.getDouble("delay_ms", 0, MAX_MILLIS))
            : OptionalDouble.empty(),
        kind == FaultKind.FLOOD ? section.getDouble("multiplier", 0, 1_000_000, 10) : 0,
        isClientFault ? section.getInt("count", 1, 1000) : 0);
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
    return new Expectations(
        section.getDouble("deadline_ms", 0.001, MAX_MILLIS, 200),
        maxLateCount,
        section.getLong("max_late_commands", Expectations.UNLIMITED, Long.MAX_VALUE, maxLateCount),
        section.getDouble("p99_ms", 0, MAX_MILLIS, unbounded),
        section.getDouble("max_ms", 0, MAX_MILLIS, unbounded),
        section.getDouble("rebuild_s", 0, MAX_SECONDS, unbounded),
        section.getLong("min_rebuilds", 0, Long.MAX_VALUE, 0));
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
