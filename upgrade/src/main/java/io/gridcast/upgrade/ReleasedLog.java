package io.gridcast.upgrade;

import io.gridcast.deployment.config.ConfigurationException;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one host's cell log of release 0.1.0 holds, its uncommitted records included: a cold start
 * would commit those of the most recent log.
 */
record ReleasedLog(long term, long lastIndex, long cellMicros, List<Group> groups) {
  /**
   * @param batch the digest of the entry's batch, if it has one
   */
  record Entry(byte[] encoding, @Nullable Digest batch) {}

  /**
   * @param entries all entries after {@code checkpoint}
   * @param memberImages the image of each member; zero stands for the bundle's
   */
  record Group(
      int id,
      long createdAtMicros,
      View view,
      Checkpoint checkpoint,
      List<Entry> entries,
      List<Digest> memberImages) {}

  /** Returns nothing if the host's disk counts as lost. */
  static Optional<ReleasedLog> readLog(ClassLoader release, Path directory) throws IOException {
    ReleasedObject state = createState(release);
    ReleasedObject store = recoverStore(release, directory, state);
    if ((boolean) store.getField("diskEmpty").value()
        || readFile(directory, "fork-v1").length > 0) {
      return Optional.empty();
    }
    applyRecords(release, store.getField("records").listElements(), state);
    ReleasedObject last = store.callMethod("getLast");
    return Optional.of(
        new ReleasedLog(
            last.getLong("term"),
            last.getLong("index"),
            last.getLong("timestampMicros"),
            state.getField("groups").listElements().stream()
                .map(group -> readGroup(release, group))
                .toList()));
  }

  /**
   * Applies the rules of a cold start to the logs of {@code hostCount} hosts, less their lost
   * disks.
   */
  static ReleasedLog selectLatest(List<ReleasedLog> logs, int hostCount) {
    int requiredCount =
        Thresholds.SLOT_COUNT - (hostCount == Thresholds.SLOT_COUNT ? Thresholds.MAX_HOSTILE : 1);
    if (logs.size() < requiredCount) {
      throw new ConfigurationException(
          ("found intactLogCount=%d in hostCount=%d state directories; the others may hold the only copy of a commit."
                  + " Name copies of the other hosts' state directories: the upgrade needs 6 intact logs, or 5 among all 7 hosts")
              .formatted(logs.size(), hostCount));
    }
    // The release's logs name no cell, but each group's creation time identifies its history.
    if (logs.stream()
            .flatMap(log -> log.groups.stream().limit(1))
            .map(Group::createdAtMicros)
            .distinct()
            .count()
        > 1) {
      throw new ConfigurationException(
          "the state directories belong to different cells, or to different formats of one");
    }
    return Collections.max(
        logs,
        Comparator.comparingLong(ReleasedLog::term).thenComparingLong(ReleasedLog::lastIndex));
  }

  static ReleasedObject createState(ClassLoader release) {
    return ReleasedObject.loadClass(release, "wormhole.core.CellState")
        .createInstance((Consumer<Object>) event -> {});
  }

  /**
   * Restores {@code state} from the snapshot, if any, and returns the store of the later records.
   */
  static ReleasedObject recoverStore(ClassLoader release, Path directory, ReleasedObject state)
      throws IOException {
    ReleasedObject position =
        ReleasedObject.loadClass(release, "wormhole.log.LogPosition").getField("START");
    Optional<?> snapshot =
        (Optional<?>)
            ReleasedObject.loadClass(release, "wormhole.log.Snapshot")
                .callMethod("parse", readFile(directory, "snapshot"))
                .value();
    if (snapshot.isPresent()) {
      position =
          new ReleasedObject(snapshot.get())
              .callMethod("restoreInto", createApplication(release, state))
              .getField("position");
    }
    ReleasedObject readOnlyStorage =
        ReleasedObject.loadClass(release, "wormhole.Storage")
            .createProxy(
                (proxy, method, arguments) ->
                    method.getName().equals("read")
                        ? readFile(directory, (String) arguments[0])
                        : null);
    return ReleasedObject.loadClass(release, "wormhole.log.LogStore")
        .createInstance(readOnlyStorage, 0, position);
  }

  /** Returns a {@code LogApplication} whose snapshot methods are those of {@code state}. */
  static ReleasedObject createApplication(ClassLoader release, ReleasedObject state) {
    return ReleasedObject.loadClass(release, "wormhole.log.LogApplication")
        .createProxy(
            (proxy, method, arguments) ->
                state
                    .callMethod(method.getName(), arguments == null ? new Object[0] : arguments)
                    .value());
  }

  static void applyRecords(
      ClassLoader release, List<ReleasedObject> records, ReleasedObject state) {
    ReleasedObject commandClass = ReleasedObject.loadClass(release, "wormhole.core.Command");
    for (ReleasedObject record : records) {
      state.callMethod("beginRecord", record);
      for (ReleasedObject command :
          commandClass.callMethod("decodeAll", record.getField("payload")).listElements()) {
        state.callMethod("applyCommand", command);
      }
    }
  }

  private static Group readGroup(ClassLoader release, ReleasedObject group) {
    ReleasedObject encoderClass = ReleasedObject.loadClass(release, "wormhole.api.Encoder");
    Function<ReleasedObject, byte[]> encode =
        value ->
            (byte[])
                encoderClass
                    .createInstance(128)
                    .callMethod("put", value)
                    .callMethod("toBytes")
                    .value();
    View view = Decoder.decode(encode.apply(group.getField("view")), View::readFrom);
    Checkpoint checkpoint =
        Decoder.decode(encode.apply(group.getField("checkpoint")), Checkpoint::readFrom);
    List<Entry> entries = new ArrayList<>();
    long nextIndex = (long) group.callMethod("getNextIndex").value();
    for (long index = checkpoint.index() + 1; index < nextIndex; index++) {
      ReleasedObject entry = group.getField("history").callMethod("getEntry", index);
      boolean hasBatch = entry.getType().getSimpleName().equals("BatchCommitted");
      entries.add(new Entry(encode.apply(entry), hasBatch ? readDigest(entry, "digest") : null));
    }
    List<ReleasedObject> slots = group.getField("slots").listElements();
    List<Digest> memberImages =
        IntStream.range(0, slots.size())
            .filter(view::isMember)
            .mapToObj(slot -> readDigest(slots.get(slot), "image"))
            .toList();
    return new Group(
        (int) group.getLong("id"),
        group.getLong("createdAtMicros"),
        view,
        checkpoint,
        entries,
        memberImages);
  }

  private static Digest readDigest(ReleasedObject owner, String fieldName) {
    return Digest.parseHex(owner.getField(fieldName).value().toString());
  }

  private static byte[] readFile(Path directory, String name) throws IOException {
    Path file = directory.resolve(name);
    return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
  }
}
