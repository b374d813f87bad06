package io.gridcast.grid.application;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * The connection and the kind of time tag of a report. The copies of a double transmission differ
 * in that kind.
 */
record ReportFormat(long connectionId, TagKind tagKind) implements Encodable {
  /** The ordinal is the stored code. */
  enum TagKind {
    NONE,
    /** An invalid tag, or one of 24 bits. */
    WITHOUT_SOURCE_TIME,
    WITH_SOURCE_TIME
  }

  static final ReportFormat ABSENT = new ReportFormat(0, TagKind.NONE);

  /** Both fields share the 8 bytes in which 0.4.0 stored the connection of an untagged report. */
  private static final int TAG_KIND_SHIFT = 56;

  static ReportFormat ofReport(Observation report) {
    TagKind taggedKind =
        report.object().sourceTimeMicros() == 0
            ? TagKind.WITHOUT_SOURCE_TIME
            : TagKind.WITH_SOURCE_TIME;
    return new ReportFormat(report.connectionId(), report.hasTimeTag() ? taggedKind : TagKind.NONE);
  }

  static ReportFormat readFrom(Decoder decoder) {
    long bits = decoder.getCounter();
    return new ReportFormat(
        bits & ((1L << TAG_KIND_SHIFT) - 1), TagKind.values()[(int) (bits >>> TAG_KIND_SHIFT)]);
  }

  /** Returns whether {@code report} may be a copy of an earlier report that had this format. */
  boolean mayHaveCopy(Observation report) {
    return tagKind != ofReport(report).tagKind
        && (report.isSettled() ? connectionId == report.connectionId() : connectionId != 0);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong((long) tagKind.ordinal() << TAG_KIND_SHIFT | connectionId);
  }
}
