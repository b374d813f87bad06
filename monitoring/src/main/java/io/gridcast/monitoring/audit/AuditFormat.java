package io.gridcast.monitoring.audit;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.gridcast.monitoring.Labels;
import io.gridcast.protocol.Placement;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.RebuildKind;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The text and JSON forms of an audit event. */
public final class AuditFormat {
  private static final int JSON_VERSION = 1;
  private static final String LINE_FORMAT = "%-24s  %5s  %4s  %11s  %5s  %-16s  %-8s  %-16s  %s";
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  private AuditFormat() {}

  public static String formatHeading() {
    return LINE_FORMAT.formatted(
        "TIME", "SHARD", "SLOT", "INCARNATION", "VIEW", "EVENT", "REBUILD", "REASON", "GROUPS");
  }

  public static String formatText(AuditEvent event, Placement.Shard shard) {
    return LINE_FORMAT.formatted(
        TIME_FORMAT.format(getTime(event)),
        shard.id(),
        event.slot(),
        event.incarnation(),
        event.viewNumber(),
        Labels.formatLabel(event.type()),
        Objects.requireNonNullElse(findKind(event), "-"),
        Objects.requireNonNullElse(findReason(event), "-").replaceAll("[^\\p{Graph}]", "?"),
        shard.groups().isEmpty()
            ? "-"
            : shard.groups().stream().map(String::valueOf).collect(Collectors.joining(",")));
  }

  public static String formatJson(AuditEvent event, int shard, @Nullable Integer group) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("version", JSON_VERSION)
        .put("time", getTime(event).toString())
        .put("cell_index", event.cellIndex())
        .put("event", Labels.formatLabel(event.type()))
        .put("group", group)
        .put("shard", shard)
        .put("slot", event.slot())
        .put("incarnation", event.incarnation())
        .put("view", event.viewNumber())
        .put("rebuild", findKind(event))
        .put("reason", findReason(event))
        .toString();
  }

  public static Instant getTime(AuditEvent event) {
    return Instant.EPOCH.plus(event.timestampMicros(), ChronoUnit.MICROS);
  }

  private static @Nullable String findKind(AuditEvent event) {
    return event.kind() == RebuildKind.NONE ? null : Labels.formatLabel(event.kind());
  }

  private static @Nullable String findReason(AuditEvent event) {
    return event.reason().equals("NONE") ? null : event.reason().toLowerCase(Locale.ROOT);
  }
}
