package io.gridcast.cli;

import io.gridcast.grid.message.InputText;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses integer options, which scripts take from files with a byte order mark or CRLF. */
final class IntegerConverters {
  private IntegerConverters() {}

  static void registerConverters(CommandLine commandLine) {
    ITypeConverter<Integer> intConverter = createConverter(Integer::valueOf, "an int");
    ITypeConverter<Long> longConverter = createConverter(Long::valueOf, "a long");
    commandLine
        .registerConverter(int.class, intConverter)
        .registerConverter(Integer.class, intConverter)
        .registerConverter(long.class, longConverter)
        .registerConverter(Long.class, longConverter);
  }

  private static <T> ITypeConverter<T> createConverter(Function<String, T> parser, String type) {
    return text -> {
      try {
        return parser.apply(InputText.normalizeText(text));
      } catch (NumberFormatException e) {
        throw new TypeConversionException("'" + text + "' is not " + type);
      }
    };
  }
}
