package io.gridcast.grid.application;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.PointDefinition;

/**
 * The end of the row of a listed point that a program has published. With it, the next update reads
 * neither the list nor the alarm entry, which are rarely in a processor's caches.
 *
 * @param generation that of the list from which {@code encoded} is
 * @param isPublishedByName whether the value belongs to the definition's name, and not its address
 * @param isNormal whether that list has found the value normal, so that no alarm is active
 * @param encoded the definition without its description
 */
record DefinitionCopy(int generation, boolean isPublishedByName, boolean isNormal, byte[] encoded)
    implements Encodable {
  static DefinitionCopy create(int generation, PointDefinition point) {
    PointDefinition copy =
        new PointDefinition(
            point.address(),
            point.name(),
            "",
            point.type(),
            point.scaling(),
            point.unit(),
            point.normalState(),
            point.limits(),
            point.priority(),
            point.feedbackAddress(),
            point.requiresSelect(),
            point.pulse());
    return new DefinitionCopy(generation, false, false, copy.encode());
  }

  static DefinitionCopy readFrom(Decoder decoder) {
    return new DefinitionCopy(
        decoder.getInt(),
        decoder.getBoolean(),
        decoder.getBoolean(),
        decoder.getFixedBytes(decoder.getRemaining()));
  }

  PointDefinition decodeDefinition() {
    return GridFormat.decode(encoded, PointDefinition::readFrom);
  }

  DefinitionCopy withFlags(boolean newIsPublishedByName, boolean newIsNormal) {
    return new DefinitionCopy(generation, newIsPublishedByName, newIsNormal, encoded);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putInt(generation).putBoolean(isPublishedByName).putBoolean(isNormal);
    encoder.putFixedBytes(encoded);
  }
}
