package io.gridcast.cli.grid;

import io.gridcast.json.Values;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses an option's decimal number. Picocli's own converter reads {@code 1d} as 1. */
public final class DecimalConverter implements ITypeConverter<Double> {
  @Override
  public Double convert(String text) {
    try {
      return Values.parseNumber(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
