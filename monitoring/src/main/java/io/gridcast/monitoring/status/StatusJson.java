package io.gridcast.monitoring.status;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.base.Digest;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.SiteLoss;
import io.gridcast.provisioning.config.Waiver;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.LocalStatus;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.admin.RolloutStatus;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.admin.WormholeStatus;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The JSON form of a status, which docs/reference/cli.md describes. Unknown values are null. */
public final class StatusJson {
  private static final int VERSION = 1;

  private StatusJson() {}

  public static ObjectNode toJson(DeploymentStatus status) {
    ObjectNode root = JsonNodeFactory.instance.objectNode();
    root.put("version", VERSION).put("health", status.getHealth().getLabel());
    CellStatus cell = status.cells().values().stream().findFirst().orElse(null);
    root.put("rebuild_interval_s", cell == null ? null : cell.rebuildIntervalMillis() / 1e3);
    root.put("rebuild_deadline_s", cell == null ? null : cell.rebuildDeadlineMillis() / 1e3);
    boolean bounded = cell != null && cell.exposureBoundMillis() != 0;
    root.put("exposure_bound_s", cell != null && bounded ? cell.exposureBoundMillis() / 1e3 : null);
    for (Waiver waiver : Waiver.values()) {
      root.put(waiver.getKey(), status.hasWaiver(waiver));
    }
    long rootBoundMillis = status.getRootExposureBoundMillis();
    root.put("root_exposure_bound_s", rootBoundMillis == 0 ? null : rootBoundMillis / 1e3);
    root.put("trusts_root", !status.listTrustedHosts().isEmpty());
    ArrayNode alarms = root.putArray("alarms");
    for (DeploymentStatus.CellAlarm alarm : status.getAlarms()) {
      if (alarm.groups().isEmpty()) {
        writeAlarm(alarm, null, alarms.addObject());
      }
      alarm.groups().forEach(group -> writeAlarm(alarm, group, alarms.addObject()));
    }
    ArrayNode cells = root.putArray("cells");
    status
        .cells()
        .forEach(
            (index, cellStatus) ->
                writeRollout(cellStatus.rollout(), cells.addObject().put("cell", index)));
    writeSiteLosses(status, root);
    ArrayNode wormholes = root.putArray("wormholes");
    status.hosts().forEach(host -> writeWormhole(host, wormholes.addObject()));
    ArrayNode groups = root.putArray("groups");
    status.groups().forEach(group -> writeGroup(group, groups.addObject()));
    return root;
  }

  public static void writeSiteLosses(DeploymentStatus status, ObjectNode root) {
    ArrayNode losses = root.putArray("site_losses");
    for (SiteLoss loss : status.listSiteLosses()) {
      ObjectNode node = losses.addObject().put("cell", loss.cell()).put("site", loss.site());
      node.put("hosts", loss.hostCount()).put("members", loss.memberCount());
      node.put("available", !loss.stopsCell());
      node.put("tolerable_faults", loss.getTolerableFaultCount());
      node.put("outcome", SiteLoss.describeOutcome(loss.memberCount()));
    }
  }

  static String formatLabel(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  public static void writeAlarm(
      DeploymentStatus.CellAlarm cellAlarm, @Nullable Integer group, ObjectNode node) {
    CellStatus.Alarm alarm = cellAlarm.alarm();
    node.put("type", formatLabel(alarm.type())).put("cell", cellAlarm.cell());
    node.put("group", group);
    node.put("shard", alarm.shard() < 0 ? null : Integer.valueOf(alarm.shard()));
    node.put("slot", alarm.slot() < 0 ? null : Integer.valueOf(alarm.slot()));
    node.put("message", alarm.message());
  }

  private static @Nullable String formatDigest(Digest digest) {
    return digest.equals(Digest.ZERO) ? null : digest.toString();
  }

  /** A host of an inventory has no known directory, so its paths are relative. */
  private static @Nullable String formatDirectory(@Nullable Path directory) {
    return directory != null && directory.isAbsolute() ? directory.toString() : null;
  }

  private static void writeRollout(RolloutStatus rollout, ObjectNode node) {
    node.put("pinned_image", formatDigest(rollout.pinnedImage()));
    node.put("pinned_application", formatDigest(rollout.application()));
    node.put("rollout_halted", rollout.halted());
  }

  private static void writeWormhole(HostReport host, ObjectNode node) {
    HostBundle bundle = host.bundle();
    node.put("host", bundle.getSlot())
        .put("name", bundle.host().name())
        .put("cell", host.getCell());
    node.put("site", bundle.host().site().isEmpty() ? null : bundle.host().site());
    node.put("state", host.describeState()).put("pid", host.pid());
    node.put("coordinator", host.isCoordinator());
    node.put("data_directory", formatDirectory(bundle.getWormholeDataDirectory()));
    node.put("log_directory", formatDirectory(bundle.getLogDirectory()));
    WormholeStatus status = host.status();
    if (status == null) {
      node.put("error", host.error());
      return;
    }
    node.put("term", status.cell().log().term());
    node.put("commit_index", status.cell().log().commitIndex());
    node.put("control_sent_bytes", status.channel().sentBytes());
    node.put("control_rejected_frames", status.channel().rejectedFrameCount());
    node.put("control_receive_drops", status.receiveDropCount());
    node.put("control_send_drops", status.channel().unsentFrameCount());
    node.put("control_buffer_bytes", status.channel().bufferBytes());
    node.put("max_lateness_ms", status.lateness().maxMicros() / 1e3);
    node.put("transfer_bytes_per_s", status.transferBytesPerSecond());
    node.put("max_sync_ms", status.lateness().maxSyncMicros() / 1e3);
  }

  private static void writeGroup(GroupReport group, ObjectNode node) {
    node.put("group", group.getGroup()).put("shard", group.getShard()).put("cell", group.cell());
    node.put("view", group.committed().view().number());
    node.put("health", group.getHealth().getLabel());
    node.put("members", group.getMemberCount());
    node.put("active_members", group.getActiveMemberCount());
    node.put("spare_members", group.getSpareMemberCount());
    node.put("tolerable_faults", group.findTolerableFaultCount());
    node.put("committed_index", group.committed().lastIndex());
    node.put("application", formatDigest(group.getApplication()));
    ArrayNode replicas = node.putArray("replicas");
    group.replicas().forEach(replica -> writeReplica(replica, replicas.addObject()));
  }

  private static void writeReplica(ReplicaReport replica, ObjectNode node) {
    ShardStatus.Slot slot = replica.committed();
    node.put("slot", slot.slot());
    writeIncarnation(replica, node);
    node.put("age_s", slot.ageMillis() / 1e3).put("rebuilds", slot.rebuildCount());
    node.put(
        "rebuild", slot.rebuildKind() == RebuildKind.NONE ? null : formatLabel(slot.rebuildKind()));
    node.put("suspicion", slot.suspicion().isEmpty() ? null : slot.suspicion());
    node.put("overdue", slot.overdue());
    ReplicaReport.Successor successor = replica.successor();
    if (successor == null) {
      node.putNull("successor");
    } else {
      writeSuccessor(successor, node.putObject("successor"));
    }
  }

  public static void writeSuccessor(ReplicaReport.Successor successor, ObjectNode node) {
    LocalStatus local = successor.local();
    node.put("incarnation", successor.committed().incarnation()).put("pid", successor.pid());
    node.put("progress", formatLabel(successor.committed().progress()));
    node.put("data_directory", formatDirectory(successor.dataDirectory()));
    node.put("applied_index", local == null ? null : Long.valueOf(local.appliedIndex()));
    node.put(
        "fetched_bytes",
        local == null
            ? null
            : Long.valueOf(successor.getCounter(ReplicaCounter.TRANSFER_FETCHED_BYTES)));
    node.put(
        "remaining_bytes",
        local == null
            ? null
            : Long.valueOf(successor.getCounter(ReplicaCounter.TRANSFER_REMAINING_BYTES)));
    node.put("image", formatDigest(successor.committed().image()));
    node.put("age_s", successor.committed().ageMillis() / 1e3);
  }

  /** Writes the fields that describe one process, as opposed to its slot. */
  private static void writeIncarnation(ReplicaReport replica, ObjectNode node) {
    ShardStatus.Slot slot = replica.committed();
    LocalStatus local = replica.local();
    node.put("incarnation", slot.incarnation());
    node.put("state", formatLabel(slot.state())).put("pid", replica.pid());
    node.put("progress", replica.isMember() ? formatLabel(slot.progress()) : null);
    node.put("data_directory", formatDirectory(replica.dataDirectory()));
    node.put("applied_index", local == null ? null : Long.valueOf(local.appliedIndex()));
    node.put("image", formatDigest(slot.image()));
  }
}
