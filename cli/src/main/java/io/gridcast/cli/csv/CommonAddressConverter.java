package io.gridcast.cli.csv;

import io.gridcast.gateway.iec104.CommonAddresses;
import io.gridcast.json.Values;
import picocli.CommandLine;

/** Parses {@code --common-address}, which a point list and its gateway share. */
public final class CommonAddressConverter implements CommandLine.ITypeConverter<CommonAddresses> {
  @Override
  public CommonAddresses convert(String text) {
    try {
      return CommonAddresses.parse(Values.cleanText(text));
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(Values.quoteText(text) + ": " + e.getMessage());
    }
  }
}
