package io.gridcast.worker.budget;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.Map;
import javax.xml.transform.stream.StreamSource;
import org.jspecify.annotations.Nullable;
import org.xml.sax.InputSource;

/** Bounds the work of the JDK's XML parsers by the size of a document, and estimates it. */
public final class XmlCosts {
  /** The defaults differ between JDK versions, and in JDK 17 allow 50,000,000 characters. */
  private static final Map<String, String> PARSER_LIMITS =
      Map.of(
          "jdk.xml.entityExpansionLimit", "2500",
          "jdk.xml.entityReplacementLimit", "100000",
          "jdk.xml.totalEntitySizeLimit", "100000",
          "jdk.xml.maxGeneralEntitySizeLimit", "100000",
          "jdk.xml.maxParameterEntitySizeLimit", "15000",
          "jdk.xml.elementAttributeLimit", "10000",
          "jdk.xml.maxElementDepth", "1000",
          "javax.xml.accessExternalDTD", "");

  /** These are in copied bytes, of which 4 make a step. */
  private static final int DOCUMENT_BYTES = 40_000;

  private static final int BYTES_PER_CHARACTER = 16;

  private XmlCosts() {}

  public static void applyParserLimits() {
    PARSER_LIMITS.forEach(System::setProperty);
  }

  static double estimateBytes(@Nullable Object[] operands) {
    double characterCount = 0;
    for (Object operand : operands) {
      characterCount += countCharacters(operand);
    }
    return DOCUMENT_BYTES + BYTES_PER_CHARACTER * characterCount;
  }

  private static long countCharacters(@Nullable Object source) {
    if (source instanceof InputSource input) {
      return countCharacters(input.getByteStream()) + countCharacters(input.getCharacterStream());
    } else if (source instanceof StreamSource input) {
      return countCharacters(input.getInputStream()) + countCharacters(input.getReader());
    } else if (source instanceof StringReader reader) {
      try {
        reader.mark(0);
        long characterCount = reader.skip(Integer.MAX_VALUE);
        reader.reset();
        return characterCount;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return ValueSizes.getBytes(source);
  }
}
