package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.List;

/**
 * A part of a point list, in the order of the addresses.
 *
 * @param revision rises with each change of the list; 0 if the substation has never had one
 * @param pointCount that of the whole list
 */
public record PointListPage(long revision, int pointCount, List<PointDefinition> definitions)
    implements Encodable {
  public static final int MAX_DEFINITION_COUNT = 512;

  @Override
  public void writeTo(Encoder encoder) {
    GridFormat.putVersion(encoder).putLong(revision).putInt(pointCount).putList(definitions);
  }

  static PointListPage readFrom(Decoder decoder) {
    return new PointListPage(
        GridFormat.checkVersion(decoder).getCounter(),
        decoder.getInt(),
        decoder.getList(MAX_DEFINITION_COUNT, PointDefinition::readFrom));
  }
}
