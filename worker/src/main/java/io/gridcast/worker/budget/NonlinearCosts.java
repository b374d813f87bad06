package io.gridcast.worker.budget;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the work of the JDK's methods that can far exceed the size of their operands, as a
 * number of copied bytes. The operands start with the receiver, if there is one.
 */
public final class NonlinearCosts {
  /** A width or precision of at least 1,000 in a format specifier, or a literal percent sign. */
  private static final Pattern LARGE_WIDTH = Pattern.compile("%%|%[^a-zA-Z%]{0,20}?(\\d{4,10})");

  private static final int PATTERN_NODE_BYTES = 24;

  private NonlinearCosts() {}

  public static double estimateBytes(String methodName, @Nullable Object[] operands) {
    Object first = operands[0];
    Object last = operands[operands.length - 1];
    double firstBytes = ValueSizes.getBytes(first);
    double count = last instanceof Integer value ? Math.max(0, value) : 0;
    return switch (methodName) {
      case "repeat" -> count * Math.max(1, ValueSizes.getBytes(operands[operands.length - 2]));
      case "join" -> firstBytes * ValueSizes.getBytes(last) / ValueSizes.REFERENCE_BYTES;
      case "compile" -> firstBytes * PATTERN_NODE_BYTES;
      case "indent" -> count * (first instanceof String text ? text.lines().count() : 0);
      case "replace" ->
          first instanceof String text && operands[1] instanceof CharSequence target
              ? countOccurrences(text, target.toString()) * ValueSizes.getBytes(last)
              : 0;
      case "format", "formatted", "printf" -> sumWidths(operands);
      case "containsAll" ->
          first instanceof Set ? 0 : firstBytes + estimateSearchBytes(first, last);
      case "removeAll" ->
          iteratesOverArgument(first, last)
              ? 0
              : firstBytes + (last instanceof Set ? 0 : estimateSearchBytes(first, last));
      case "retainAll", "disjoint" -> last instanceof Set ? 0 : estimateSearchBytes(first, last);
      case "newInstance" ->
          last instanceof int[] lengths
              ? Arrays.stream(lengths)
                  .asDoubleStream()
                  .reduce(Long.BYTES, (bytes, length) -> bytes * Math.max(1, length))
              : count * Long.BYTES;
      case "set", "flip" -> estimateBitBytes(operands) - firstBytes;
      case "parse", "transform", "validate", "createXMLStreamReader", "createXMLEventReader" ->
          XmlCosts.estimateBytes(operands);
      default -> throw new IllegalArgumentException("no estimate for methodName=" + methodName);
    };
  }

  /** For {@code BigInteger} and {@code BigDecimal}, whose unlisted methods count as quadratic. */
  public static double estimateArithmeticBytes(String methodName, @Nullable Object[] operands) {
    if (operands.length >= 3
        && operands[0] instanceof char[]
        && operands[2] instanceof Integer length) {
      return (double) length * length / 16; // A parser passes a slice of its buffer.
    }
    double byteCount = 0;
    double count = 0;
    for (Object operand : operands) {
      if (operand instanceof Integer value) {
        count = Math.max(count, Math.abs((double) value));
      } else if (operand instanceof MathContext context) {
        byteCount += context.getPrecision() / 2.0;
      } else {
        byteCount += ValueSizes.getBytes(operand);
      }
    }
    switch (methodName) {
      case "shiftLeft", "shiftRight", "setBit", "clearBit", "flipBit" -> {
        return byteCount + count / Byte.SIZE;
      }
      case "modPow", "isProbablePrime", "nextProbablePrime" -> {
        return byteCount * byteCount * byteCount / 16;
      }
      case "pow" -> {
        if (operands.length == 2) { // A MathContext bounds the result.
          byteCount += count * countMagnitudeBits(operands[0]) / Byte.SIZE;
        }
      }
      case "probablePrime" -> {
        return count * count * count / 16;
      }
      default -> byteCount += count / 2; // A scale, or a number of bits.
    }
    return byteCount * byteCount / 16;
  }

  private static double estimateSearchBytes(@Nullable Object first, @Nullable Object second) {
    return (double) ValueSizes.getBytes(first)
        * ValueSizes.getBytes(second)
        / ValueSizes.REFERENCE_BYTES;
  }

  /** {@link AbstractSet#removeAll} looks up each element of an argument that is smaller. */
  private static boolean iteratesOverArgument(@Nullable Object set, @Nullable Object argument) {
    return set instanceof AbstractSet
        && !(set instanceof CopyOnWriteArraySet)
        && ValueSizes.getBytes(set) > ValueSizes.getBytes(argument)
        && !ValueSizes.isIdentityTable(set);
  }

  private static double countMagnitudeBits(@Nullable Object number) {
    Object digits = number instanceof BigDecimal decimal ? decimal.unscaledValue() : number;
    return digits instanceof BigInteger integer ? Math.max(0, integer.abs().bitLength() - 1) : 0;
  }

  private static double estimateBitBytes(@Nullable Object[] operands) {
    double bitCount = 0;
    for (Object operand : operands) {
      bitCount = operand instanceof Integer index ? Math.max(bitCount, index) : bitCount;
    }
    return bitCount / Byte.SIZE;
  }

  private static double countOccurrences(String text, String target) {
    if (target.isEmpty()) {
      return text.length() + 1;
    }
    int count = 0;
    for (int index = 0; (index = text.indexOf(target, index)) >= 0; index += target.length()) {
      count++;
    }
    return count;
  }

  private static double sumWidths(@Nullable Object[] operands) {
    double width = 0;
    for (Object operand : operands) {
      if (operand instanceof String format) {
        for (Matcher matcher = LARGE_WIDTH.matcher(format); matcher.find(); ) {
          width += matcher.group(1) == null ? 0 : Long.parseLong(matcher.group(1));
        }
      }
    }
    return width;
  }
}
