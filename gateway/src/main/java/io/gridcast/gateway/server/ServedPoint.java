package io.gridcast.gateway.server;

import io.gridcast.gateway.iec104.MonitorEncoder;
import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.PointLabel;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.Quality;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A point's last value in its group, and what the masters were last told. An update writes only
 * primitive fields and constants, so the collector copies nothing that belongs to a point.
 */
final class ServedPoint {
  private static final int NO_VALUE_BITS =
      Quality.GOOD.withFlag(Quality.Flag.INVALID).withFlag(Quality.Flag.NOT_TOPICAL).bits();

  final int address;

  /** Null unless the point is in the list, which may arrive after its value. */
  private @Nullable IecType listedType;

  // While an import moves values between addresses, only the name says whose value it is.
  private long listedNameHash;
  private long valueNameHash;

  private double rawValue;
  private PointType valueType = PointType.UNSPECIFIED;
  private int qualityBits = NO_VALUE_BITS;
  private long sourceTimeMicros;

  /** Whether the quality depends on a gateway's heartbeats. */
  private boolean hasDeadline;

  /** Whether the source time has not yet been used for a report. */
  private boolean isSourceTimeNew;

  private double reportedValue;
  private int reportedBits = NO_VALUE_BITS;

  ServedPoint(int address) {
    this.address = address;
  }

  boolean isListed() {
    return listedType != null;
  }

  IecType getListedType() {
    return Objects.requireNonNull(listedType);
  }

  /** The masters know nothing of the point with {@code type}. */
  void setListedType(@Nullable IecType type) {
    listedType = type;
    reportedValue = 0;
    reportedBits = NO_VALUE_BITS;
  }

  void setListedName(String name) {
    listedNameHash = hashName(name);
  }

  boolean hasDeadline() {
    return hasDeadline;
  }

  void setValue(
      PointLabel label,
      PointType type,
      Quality quality,
      long newTimeMicros,
      boolean isFromGateway) {
    double newValue = label.rawValue();
    valueNameHash = hashName(label.name());
    isSourceTimeNew |= newTimeMicros != sourceTimeMicros || newValue != rawValue;
    rawValue = newValue;
    valueType = type;
    qualityBits = quality.bits();
    sourceTimeMicros = newTimeMicros;
    hasDeadline = isFromGateway;
  }

  /** It lasts until the next {@link #setValue}. */
  void markNotTopical() {
    qualityBits = new Quality(qualityBits).withFlag(Quality.Flag.NOT_TOPICAL).bits();
  }

  /** Returns the device's time for the next report, or 0 if that is only about the quality. */
  long takeSourceTime(boolean isChangeReport) {
    boolean isUsable = isSourceTimeNew || isChangeReport;
    isSourceTimeNew = false;
    return isUsable ? sourceTimeMicros : 0;
  }

  /** Makes the current state the reported one, and returns whether that has changed. */
  boolean updateReport(boolean isTopical) {
    Quality quality = new Quality(qualityBits);
    boolean isOwnValue = valueNameHash == listedNameHash;
    int bits =
        (isTopical && isOwnValue ? quality : quality.withFlag(Quality.Flag.NOT_TOPICAL)).bits();
    double value = matchesList(valueType) ? rawValue : Double.NaN;
    boolean isChanged = bits != reportedBits || Double.compare(value, reportedValue) != 0;
    reportedValue = value;
    reportedBits = bits;
    return isChanged;
  }

  boolean matchesList(PointType type) {
    return type == PointType.UNSPECIFIED || type == getListedType().getPointType();
  }

  MonitorEncoder.Value getReport() {
    return new MonitorEncoder.Value(
        address, getListedType(), reportedValue, new Quality(reportedBits));
  }

  /** Returns the last report for a point that leaves the list, or changes its type. */
  MonitorEncoder.Value createFinalReport() {
    return new MonitorEncoder.Value(
        address, getListedType(), reportedValue, new Quality(NO_VALUE_BITS));
  }

  /** FNV-1a. Similar names often have the same {@link String#hashCode}. */
  private static long hashName(String name) {
    long hash = 0xcbf29ce484222325L;
    for (int index = 0; index < name.length(); index++) {
      hash = (hash ^ name.charAt(index)) * 0x100000001b3L;
    }
    return hash;
  }
}
