package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a cell log of an earlier release holds, its uncommitted records included: a cold start would
 * commit those of the most recent log.
 *
 * @param pinnedImage zero stands for the bundle's image
 * @param groups from release 0.4.0, the shards
 * @param epochMicros from release 0.4.0, the cell's epoch
 */
record ReleasedLog(
    HistoryId historyId,
    long cellMicros,
    Digest pinnedImage,
    List<Group> groups,
    long epochMicros) {
  /**
   * @param batch the digest of the entry's batch, if it has one
   */
  record Entry(byte[] encoding, @Nullable Digest batch) {}

  /** All entries after the checkpoint {@code start}. */
  record Range(Checkpoint start, List<Entry> entries) {
    long getLastIndex() {
      return start.index() + entries.size();
    }

    Set<Digest> listBatches() {
      return entries.stream()
          .map(Entry::batch)
          .filter(Objects::nonNull)
          .collect(Collectors.toSet());
    }

    boolean hasBatch() {
      return !listBatches().isEmpty();
    }

    long countMissingBatches(Set<Digest> foundBatches) {
      return listBatches().stream().filter(batch -> !foundBatches.contains(batch)).count();
    }
  }

  /**
   * @param view has the last view's number, and each slot's last incarnation
   * @param tail starts at the last committed checkpoint
   * @param extendedTail starts one checkpoint earlier, with the same application version
   * @param slotImages in release 0.1.0, the image of each slot; zero stands for the bundle's
   * @param applications from release 0.2.0, the versions that were active in {@code tail}
   * @param divergence from release 0.2.0, how the replicas' results differed, or empty
   * @param forks from release 0.3.0, what tells a client that its position was withdrawn
   * @param truncatedAtMicros from release 0.4.0, the time of the last truncation, or 0
   */
  record Group(
      int id,
      View view,
      Range tail,
      @Nullable Range extendedTail,
      List<Digest> slotImages,
      List<Digest> applications,
      String divergence,
      List<Fork> forks,
      long truncatedAtMicros) {}

  Group getGroup(int id) {
    return groups.stream().filter(group -> group.id == id).findAny().orElseThrow();
  }

  /** Returns this log with exactly {@code groupIds}. A group that never started has no entry. */
  ReleasedLog withGroups(List<Integer> groupIds) {
    Map<Integer, Group> allGroups = new TreeMap<>();
    Range emptyRange = new Range(Checkpoint.INITIAL, List.of());
    for (int id : groupIds) {
      allGroups.put(
          id,
          new Group(id, View.INITIAL, emptyRange, null, List.of(), List.of(), "", List.of(), 0));
    }
    for (Group group : groups) {
      if (allGroups.put(group.id, group) == null) {
        throw new ConfigurationException(
            "the cell log has group=%d, but the inventory gives this cell groups=%s; restore the inventory that the cell ran with"
                .formatted(group.id, groupIds));
      }
    }
    return new ReleasedLog(
        historyId, cellMicros, pinnedImage, List.copyOf(allGroups.values()), epochMicros);
  }

  /** Takes the release's {@code CellState}, and the {@code LogPosition} that it has reached. */
  static ReleasedLog extractLog(Release release, ReleasedObject state, ReleasedObject last) {
    boolean isFirstRelease = release == Release.V0_1_0;
    return new ReleasedLog(
        isFirstRelease
            ? HistoryId.UPGRADED
            : new HistoryId(last.callMethod("getHistoryId").getLong("value")),
        last.getLong("timestampMicros"),
        toDigest(
            isFirstRelease
                ? state.getField("pinnedImage")
                : state.getField("rollout").getField("pinnedImage").getField("digest")),
        state.getField(release.hasShards() ? "shards" : "groups").listElements().stream()
            .map(group -> extractGroup(release, group))
            .toList(),
        release.hasShards() ? state.getLong("epochMicros") : 0);
  }

  private static Group extractGroup(Release release, ReleasedObject group) {
    boolean isFirstRelease = release == Release.V0_1_0;
    Checkpoint checkpoint = toCheckpoint(group.getField("checkpoint"));
    if (release.hasShards()
        && !toCheckpoint(group.callMethod("getJoinCheckpoint")).equals(checkpoint)) {
      throw new ConfigurationException(
          "shard=%d is recovering from an older checkpoint; start release %s again, and let that finish"
              .formatted(group.getLong("id"), release));
    }
    List<ReleasedObject> slots = group.getField("slots").listElements();
    List<Member> members =
        slots.stream()
            .map(slot -> slot.getLong(isFirstRelease ? "incarnation" : "lastIncarnation"))
            .map(incarnation -> new Member(Member.State.DOWN, incarnation, VerificationKey.NONE))
            .toList();
    return new Group(
        (int) group.getLong("id"),
        new View(group.getField("view").getLong("number"), members),
        extractRange(group, checkpoint),
        findPreviousCheckpoint(group, checkpoint)
            .filter(
                previous ->
                    isFirstRelease
                        || getApplications(group)
                            .subMap(previous.index(), false, checkpoint.index(), true)
                            .isEmpty())
            .map(previous -> extractRange(group, previous))
            .orElse(null),
        isFirstRelease
            ? slots.stream().map(slot -> toDigest(slot.getField("image"))).toList()
            : List.of(),
        isFirstRelease ? List.of() : listApplications(group, checkpoint.index()),
        isFirstRelease ? "" : (String) group.getField("divergence").value(),
        release.compareTo(Release.V0_3_0) < 0
            ? List.of()
            : group.getField("forks").listElements().stream()
                .map(fork -> new Fork(fork.getLong("lastIndex"), fork.getLong("startMicros")))
                .toList(),
        release.hasShards() ? group.getLong("truncatedAtMicros") : 0);
  }

  /** The retained entries follow that checkpoint, and one of them commits it. */
  private static Optional<Checkpoint> findPreviousCheckpoint(
      ReleasedObject group, Checkpoint last) {
    ReleasedObject history = group.getField("history");
    long previousIndex = history.getLong("firstIndex") - 1;
    return Stream.concat(
            Stream.of(Checkpoint.INITIAL),
            LongStream.range(previousIndex + 1, (long) group.callMethod("getNextIndex").value())
                .mapToObj(index -> history.callMethod("getEntry", index))
                .filter(entry -> entry.getType().getSimpleName().equals("CheckpointCommitted"))
                .map(entry -> toCheckpoint(entry.getField("checkpoint"))))
        .filter(checkpoint -> checkpoint.index() == previousIndex && previousIndex < last.index())
        .findFirst();
  }

  private static Range extractRange(ReleasedObject group, Checkpoint start) {
    ReleasedObject encoderClass =
        ReleasedObject.loadCodec(group.getType().getClassLoader(), "Encoder");
    List<Entry> entries = new ArrayList<>();
    long nextIndex = (long) group.callMethod("getNextIndex").value();
    for (long index = start.index() + 1; index < nextIndex; index++) {
      ReleasedObject entry = group.getField("history").callMethod("getEntry", index);
      if (entry.getType().getSimpleName().equals("ApplicationActivated")) {
        // A replay may have replaced the version.
        entry =
            entry.createInstance(
                index,
                entry.getField("timestampMicros"),
                group.callMethod("getApplicationAfter", index));
      }
      ReleasedObject encoder = encoderClass.createInstance(128).callMethod("put", entry);
      boolean hasBatch = entry.getType().getSimpleName().equals("BatchCommitted");
      entries.add(
          new Entry(
              (byte[]) encoder.callMethod("toBytes").value(),
              hasBatch ? toDigest(entry.getField("digest")) : null));
    }
    return new Range(start, entries);
  }

  /** Returns each application version by the index of its activation. */
  @SuppressWarnings("unchecked")
  private static NavigableMap<Long, Object> getApplications(ReleasedObject group) {
    return (NavigableMap<Long, Object>) group.getField("applications").value();
  }

  private static List<Digest> listApplications(ReleasedObject group, long checkpointIndex) {
    NavigableMap<Long, Object> versions = getApplications(group);
    return versions
        .tailMap(Objects.requireNonNullElse(versions.floorKey(checkpointIndex), checkpointIndex))
        .values()
        .stream()
        .map(version -> toDigest(new ReleasedObject(version)))
        .toList();
  }

  private static Checkpoint toCheckpoint(ReleasedObject checkpoint) {
    return new Checkpoint(checkpoint.getLong("index"), toDigest(checkpoint.getField("root")));
  }

  private static Digest toDigest(ReleasedObject digest) {
    return Digest.parseHex(digest.value().toString());
  }
}
