package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.Thresholds;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads the hosts' cell logs with their release's wormhole, and selects as a cold start would. */
final class ReleasedLogReader implements Closeable {
  /**
   * Only the images of 0.1.0 hold the wormhole. These are the releases' reproducible jars. That of
   * 0.4.0 has the classes of the wormhole, its interface and {@code base} at commit 165f9e50.
   */
  private static final String WORMHOLE_RESOURCE = "gridcast-wormhole-%s.jar";

  /** From release 0.3.0, the watermark file has a second record there. */
  private static final int STORED_POSITION_OFFSET = 512;

  /** One host's {@code CellState} after all its records, and the last {@code LogPosition}. */
  private record HostLog(int slot, ReleasedObject state, ReleasedObject last) {}

  private final Release release;
  private final CellId cellId;
  private final Path wormholeJar;
  private final URLClassLoader loader;

  ReleasedLogReader(ReleasedImage image, CellId cellId) throws IOException {
    this.cellId = cellId;
    release = image.release();
    wormholeJar = Files.createTempFile("gridcast-wormhole", ".jar");
    try (InputStream input =
        release == Release.V0_1_0
            ? Files.newInputStream(image.getDirectory().resolve(ReleasedImage.WORMHOLE_JAR))
            : Objects.requireNonNull(
                Release.class.getResourceAsStream(WORMHOLE_RESOURCE.formatted(release)))) {
      Files.write(wormholeJar, input.readAllBytes());
    }
    URL[] jars = {
      wormholeJar.toUri().toURL(),
      image.getDirectory().resolve("gridcast-wormhole-api.jar").toUri().toURL()
    };
    loader = new URLClassLoader(jars, ClassLoader.getPlatformClassLoader());
  }

  /** Returns the log that holds every commit, or throws if {@code hosts} cannot prove one does. */
  ReleasedLog readLatestLog(List<ReleasedHost> hosts) throws IOException {
    List<HostLog> logs = new ArrayList<>();
    for (ReleasedHost host : hosts) {
      readHostLog(host).ifPresent(logs::add);
    }
    checkIntactCount(logs.size(), hosts.size());
    HostLog latest =
        Collections.max(
            logs,
            Comparator.<HostLog>comparingLong(log -> countIntactLogs(log, logs, true))
                .thenComparingLong(log -> log.last.getLong("term"))
                .thenComparingLong(log -> log.last.getLong("index")));
    checkSameCell(logs);
    checkIntactCount(
        countIntactLogs(latest, logs, hosts.size() == Thresholds.SLOT_COUNT), hosts.size());
    checkWatermarks(hosts, logs, latest);
    return ReleasedLog.extractLog(release, latest.state, latest.last);
  }

  @Override
  public void close() throws IOException {
    loader.close();
    Files.delete(wormholeJar);
  }

  ReleasedObject loadClass(String relativeName) {
    return ReleasedObject.loadClass(loader, "wormhole." + relativeName);
  }

  ReleasedObject createState() {
    return loadClass("core.CellState").createInstance((Consumer<Object>) event -> {});
  }

  /**
   * Restores {@code state} from the snapshot, if any, and returns the store of the later records.
   */
  ReleasedObject recoverStore(ReleasedHost host, ReleasedObject state) throws IOException {
    ReleasedObject position = loadClass("log.LogPosition").getField("START");
    Optional<?> snapshot =
        (Optional<?>)
            loadClass("log.Snapshot").callMethod("parse", host.readLogFile("snapshot")).value();
    if (snapshot.isPresent()) {
      position =
          new ReleasedObject(snapshot.get())
              .callMethod("restoreInto", createApplication(state))
              .getField("position");
    }
    ReleasedObject readOnlyStorage =
        loadClass("Storage")
            .createProxy(
                (proxy, method, arguments) ->
                    method.getName().equals("read")
                        ? host.readLogFile((String) arguments[0])
                        : null);
    if (release == Release.V0_1_0) {
      return loadClass("log.LogStore").createInstance(readOnlyStorage, 0, position);
    }
    ReleasedObject owner =
        loadClass("log.DiskOwner")
            .createInstance(loadClass("api.CellId").decodeValue(cellId.encode()), host.slot());
    ReleasedObject store =
        loadClass("log.LogStore").createInstance(readOnlyStorage, owner, 0, position);
    Optional<ReleasedObject> foreignOwner = store.findField("foreignOwner");
    if (foreignOwner.isPresent()) {
      throw new ConfigurationException(
          "the state directories belong to different cells or hosts: directory=%s is that of %s, not of %s"
              .formatted(host.stateDirectory(), foreignOwner.get().value(), owner.value()));
    }
    return store;
  }

  /** Returns a {@code LogApplication} whose snapshot methods are those of {@code state}. */
  ReleasedObject createApplication(ReleasedObject state) {
    return loadClass("log.LogApplication")
        .createProxy(
            (proxy, method, arguments) ->
                state
                    .callMethod(method.getName(), arguments == null ? new Object[0] : arguments)
                    .value());
  }

  void applyRecords(List<ReleasedObject> records, ReleasedObject state) {
    ReleasedObject commandClass = loadClass("core.Command");
    for (ReleasedObject record : records) {
      if (release.hasShards()) {
        state.callMethod("beginRecord", 0L, record); // Only audit events use the index.
      } else {
        state.callMethod("beginRecord", record);
      }
      for (ReleasedObject command :
          commandClass.callMethod("decodeAll", record.getField("payload")).listElements()) {
        state.callMethod("applyCommand", command);
      }
    }
  }

  /** Returns nothing if the host's disk counts as lost. */
  private Optional<HostLog> readHostLog(ReleasedHost host) throws IOException {
    ReleasedObject state = createState();
    ReleasedObject store = recoverStore(host, state);
    if ((boolean) store.getField("diskEmpty").value() || host.readLogFile("fork-v1").length > 0) {
      return Optional.empty();
    }
    applyRecords(
        store.getField("records").listElements().stream()
            .map(element -> release == Release.V0_1_0 ? element : element.getField("record"))
            .toList(),
        state);
    return Optional.of(new HostLog(host.slot(), state, store.callMethod("getLast")));
  }

  /**
   * Counts the logs that hold no commit beyond {@code latest}, less those of hosts that were
   * formatted again. In release 0.1.0 terms and indexes alone order the logs.
   *
   * @param countsReplaced whether to count a log whose excess a forced cold start has given up
   */
  private long countIntactLogs(HostLog latest, List<HostLog> logs, boolean countsReplaced) {
    if (release == Release.V0_1_0) {
      return logs.size();
    }
    return logs.stream()
        .filter(
            log ->
                log.last.getLong("index") > 0
                    || !latest.last.callPredicate("wasSyncedBy", log.slot))
        .filter(
            log ->
                latest.last.callPredicate("covers", log.last)
                    || (countsReplaced
                        && latest.last.callPredicate(
                            "replaces", log.last.callMethod("getHistoryId"))))
        .count();
  }

  private static void checkIntactCount(long intactCount, int hostCount) {
    int requiredCount =
        Thresholds.SLOT_COUNT - (hostCount == Thresholds.SLOT_COUNT ? Thresholds.MAX_HOSTILE : 1);
    if (intactCount < requiredCount) {
      throw new ConfigurationException(
          ("found intactLogCount=%d in hostCount=%d state directories; the others may hold the only copy of a commit."
                  + " Name copies of the other hosts' state directories: the upgrade needs 6 intact logs, or 5 among all 7 hosts")
              .formatted(intactCount, hostCount));
    }
  }

  /** The logs of release 0.1.0 name no cell, but a group's creation time identifies its history. */
  private void checkSameCell(List<HostLog> logs) {
    if (release == Release.V0_1_0
        && logs.stream()
                .flatMap(log -> log.state.getField("groups").listElements().stream().limit(1))
                .map(group -> group.getLong("createdAtMicros"))
                .distinct()
                .count()
            > 1) {
      throw new ConfigurationException(
          "the state directories belong to different cells, or to different formats of one");
    }
  }

  /** Refuses logs that are older than the replicas' data, as after a restore of the logs alone. */
  private void checkWatermarks(List<ReleasedHost> hosts, List<HostLog> logs, HostLog latest)
      throws IOException {
    List<ReleasedHost> rolledBackHosts = new ArrayList<>();
    for (ReleasedHost host : hosts) {
      byte[] file = host.readLogFile(ReleasedHost.WATERMARK_FILE);
      if (release.hasShards()
          ? isRecordBeyond(latest, "log.StoredPosition", file, 0, 3 * Long.BYTES)
          : isRecordBeyond(latest, "log.Watermark", file, 0, 2 * Long.BYTES)) {
        throw createRollbackRefusal(host, latest);
      } else if (release.compareTo(Release.V0_3_0) >= 0
          && isRecordBeyond(
              latest, "log.StoredPosition", file, STORED_POSITION_OFFSET, 3 * Long.BYTES)) {
        rolledBackHosts.add(host);
      }
    }
    // A committed record was synced by a quorum, which overlaps any quorum of complete logs.
    List<HostLog> completeLogs =
        logs.stream()
            .filter(log -> rolledBackHosts.stream().noneMatch(host -> host.slot() == log.slot))
            .toList();
    if (!rolledBackHosts.isEmpty()
        && countIntactLogs(latest, completeLogs, false) < Thresholds.QUORUM) {
      throw createRollbackRefusal(rolledBackHosts.get(0), latest);
    }
  }

  /** A record has a version, its fields, and their digest. A damaged one proves nothing. */
  private boolean isRecordBeyond(
      HostLog latest, String className, byte[] file, int offset, int fieldBytes) {
    int endOffset = offset + 1 + fieldBytes;
    if (file.length < endOffset + Digest.BYTES) {
      return false;
    }
    byte[] fields = Arrays.copyOfRange(file, offset + 1, endOffset);
    byte[] checksum = Arrays.copyOfRange(file, endOffset, endOffset + Digest.BYTES);
    if (!Arrays.equals(checksum, Digest.compute(fields).encode())) {
      return false;
    }
    ReleasedObject position = loadClass(className).decodeValue(fields);
    boolean isCommitted = offset != STORED_POSITION_OFFSET;
    return release.hasShards()
        ? position.callPredicate("isBeyond", latest.last, isCommitted)
        : position.callPredicate("isBeyond", latest.last);
  }

  private ConfigurationException createRollbackRefusal(ReleasedHost host, HostLog latest) {
    return new ConfigurationException(
        ("the replicas in directory=%s may have applied records that no cell log holds, which end at %s. Name copies"
                + " that were taken after all hosts had stopped, or first start release %s and follow its alarm")
            .formatted(host.stateDirectory(), latest.last.value(), release));
  }
}
