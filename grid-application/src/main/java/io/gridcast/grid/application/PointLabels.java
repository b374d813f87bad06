package io.gridcast.grid.application;

import io.gridcast.grid.message.AlarmCondition;
import io.gridcast.grid.message.AlarmEntry;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointLabel;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import org.jspecify.annotations.Nullable;

/**
 * Applies a definition to a raw value, or nothing if it is null. Rows hold only raw values, so a
 * corrected scale applies at once, and no import rewrites them.
 */
final class PointLabels {
  private interface Factory<T> {
    T createLabelled(double value, PointType type, PointLabel label);
  }

  private PointLabels() {}

  static PointUpdate labelUpdate(
      PointUpdate raw, @Nullable PointDefinition definition, @Nullable AlarmCondition condition) {
    return definition == null
        ? raw
        : applyDefinition(definition, raw.type(), raw.value(), condition, raw::withLabel);
  }

  static PointState labelState(PointState raw, @Nullable PointDefinition definition) {
    return definition == null
        ? raw
        : applyDefinition(definition, raw.type(), raw.value(), null, raw::withLabel);
  }

  /** {@code entry} is that of {@code row}, as a read shows it. */
  static AlarmEntry labelEntry(AlarmEntry entry, AlarmRow row, ListedPoints list) {
    AlarmEntry.Occurrence last = entry.lastOccurrence();
    AlarmRow.Verdict verdict = row.verdict();
    AlarmCondition condition = verdict == null ? null : verdict.condition();
    PointDefinition definition = list.findLabel(entry.point());
    if (definition != null) {
      return applyDefinition(definition, last.type(), last.value(), condition, entry::withLabel);
    }
    if (verdict == null || entry.point().hasNumber()) {
      return entry;
    }
    PointLabel label =
        new PointLabel(entry.point().name(), "", last.value(), condition, verdict.priority());
    return entry.withLabel(last.value(), last.type(), label);
  }

  private static <T> T applyDefinition(
      PointDefinition definition,
      PointType type,
      double rawValue,
      @Nullable AlarmCondition condition,
      Factory<T> factory) {
    boolean matches = definition.matchesValue(type, rawValue);
    return factory.createLabelled(
        matches ? definition.scaling().computeValue(rawValue) : rawValue,
        matches ? definition.type().getPointType() : type,
        new PointLabel(
            definition.name(),
            matches ? definition.unit() : "",
            rawValue,
            condition,
            definition.priority()));
  }
}
