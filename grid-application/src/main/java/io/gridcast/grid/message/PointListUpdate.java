package io.gridcast.grid.message;

import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.List;

/**
 * A step of the import of a point list, which exceeds what one message may hold or do. The steps
 * are {@link Begin}, {@link Stage} and {@link Activate}, and only the last has a visible effect.
 * {@code PointListClient.importPointList} sends them.
 */
public sealed interface PointListUpdate extends GridUpdate<PointListUpdate.Receipt> {
  int substation();

  /**
   * The state after a step.
   *
   * @param revision that of the list in force, or 0 if the substation has never had one
   * @param needsSweep whether {@link Sweep} has work left
   * @param isImporting whether an import has begun, and its list is not yet in force
   */
  record Receipt(long revision, boolean needsSweep, boolean isImporting) implements Encodable {
    @Override
    public void writeTo(Encoder encoder) {
      GridFormat.putVersion(encoder)
          .putLong(revision)
          .putBoolean(needsSweep)
          .putBoolean(isImporting);
    }
  }

  /** Starts an import under the sender's random {@code importId}, and ends any other. */
  record Begin(int substation, long importId) implements PointListUpdate {
    public Begin {
      GridFormat.checkRange("importId", importId, 1, 1L << 62);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.POINT_LIST_BEGIN.writeHeader(encoder).putInt(substation).putLong(importId);
    }
  }

  /**
   * Does a part of the work that a change leaves: it compares the stored values with the new list,
   * and after {@link Begin} deletes any rows of an earlier list or import. {@link Stage} needs that
   * done.
   */
  record Sweep(int substation) implements PointListUpdate {
    @Override
    public void writeTo(Encoder encoder) {
      RequestType.POINT_LIST_SWEEP.writeHeader(encoder).putInt(substation);
    }
  }

  /** Adds definitions, after {@code firstIndex} earlier ones. A command follows its feedback. */
  record Stage(int substation, long importId, int firstIndex, List<PointDefinition> definitions)
      implements PointListUpdate {
    public static final int MAX_DEFINITION_COUNT = 512;

    public Stage {
      GridFormat.checkRange("definitionCount", definitions.size(), 1, MAX_DEFINITION_COUNT);
      definitions = List.copyOf(definitions);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.POINT_LIST_STAGE.writeHeader(encoder).putInt(substation).putLong(importId);
      encoder.putInt(firstIndex).putList(definitions);
    }
  }

  /**
   * Puts the {@code pointCount} staged definitions in force. With none, it removes the list. It
   * checks a limited number of tags, so the sender repeats it while {@link Receipt#isImporting}.
   */
  record Activate(int substation, long importId, int pointCount, String operator)
      implements PointListUpdate {
    public Activate {
      Actor.checkOperator(operator);
    }

    @Override
    public void writeTo(Encoder encoder) {
      RequestType.POINT_LIST_ACTIVATE.writeHeader(encoder).putInt(substation).putLong(importId);
      GridFormat.putShortText(encoder.putInt(pointCount), operator);
    }
  }

  @Override
  default Receipt decodeResult(byte[] bytes) {
    return GridFormat.decode(
        bytes,
        decoder ->
            new Receipt(
                GridFormat.checkVersion(decoder).getCounter(),
                decoder.getBoolean(),
                decoder.getBoolean()));
  }
}
