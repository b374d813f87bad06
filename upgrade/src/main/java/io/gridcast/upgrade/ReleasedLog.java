package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a cell log of an earlier release holds, its uncommitted records included: a cold start would
 * commit those of the most recent log.
 *
 * @param pinnedImage zero stands for the bundle's image
 */
record ReleasedLog(HistoryId historyId, long cellMicros, Digest pinnedImage, List<Group> groups) {
  /**
   * @param batch the digest of the entry's batch, if it has one
   */
  record Entry(byte[] encoding, @Nullable Digest batch) {}

  /**
   * @param view has the last view's number, and each slot's last incarnation
   * @param entries all entries after {@code checkpoint}
   * @param slotImages in release 0.1.0, the image of each slot; zero stands for the bundle's
   * @param applications from release 0.2.0, the versions that were active since {@code checkpoint}
   */
  record Group(
      int id,
      View view,
      Checkpoint checkpoint,
      List<Entry> entries,
      List<Digest> slotImages,
      List<Digest> applications) {}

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
        state.getField("groups").listElements().stream()
            .map(group -> extractGroup(isFirstRelease, group))
            .toList());
  }

  private static Group extractGroup(boolean isFirstRelease, ReleasedObject group) {
    ReleasedObject stored = group.getField("checkpoint");
    Checkpoint checkpoint =
        new Checkpoint(stored.getLong("index"), toDigest(stored.getField("root")));
    List<ReleasedObject> slots = group.getField("slots").listElements();
    List<Member> members =
        slots.stream()
            .map(slot -> slot.getLong(isFirstRelease ? "incarnation" : "lastIncarnation"))
            .map(incarnation -> new Member(Member.State.DOWN, incarnation, VerificationKey.NONE))
            .toList();
    return new Group(
        (int) group.getLong("id"),
        new View(group.getField("view").getLong("number"), members),
        checkpoint,
        listEntries(group, checkpoint.index()),
        isFirstRelease
            ? slots.stream().map(slot -> toDigest(slot.getField("image"))).toList()
            : List.of(),
        isFirstRelease ? List.of() : listApplications(group, checkpoint.index()));
  }

  private static List<Entry> listEntries(ReleasedObject group, long checkpointIndex) {
    ReleasedObject encoderClass =
        ReleasedObject.loadClass(group.getType().getClassLoader(), "wormhole.api.Encoder");
    List<Entry> entries = new ArrayList<>();
    long nextIndex = (long) group.callMethod("getNextIndex").value();
    for (long index = checkpointIndex + 1; index < nextIndex; index++) {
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
    return entries;
  }

  private static List<Digest> listApplications(ReleasedObject group, long checkpointIndex) {
    @SuppressWarnings("unchecked") // The field maps the index of each activation to its version.
    NavigableMap<Long, Object> versions =
        (NavigableMap<Long, Object>) group.getField("applications").value();
    return versions
        .tailMap(Objects.requireNonNullElse(versions.floorKey(checkpointIndex), checkpointIndex))
        .values()
        .stream()
        .map(version -> toDigest(new ReleasedObject(version)))
        .toList();
  }

  private static Digest toDigest(ReleasedObject digest) {
    return Digest.parseHex(digest.value().toString());
  }
}
