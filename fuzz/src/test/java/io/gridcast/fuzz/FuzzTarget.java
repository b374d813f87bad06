package io.gridcast.fuzz;

import com.sun.management.ThreadMXBean;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.MalformedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;

/**
 * Code that takes arbitrary bytes, and the properties that it must keep.
 *
 * @param seeds inputs that the target accepts
 * @param declaredExceptions how the target may refuse an input
 * @param baseAllocationBytes what it may allocate besides {@link #ALLOCATION_PER_INPUT_BYTE}
 */
public record FuzzTarget(
    String name,
    List<byte[]> seeds,
    Body body,
    List<Class<? extends Exception>> declaredExceptions,
    long baseAllocationBytes) {
  public static final long PARSER_ALLOCATION_BYTES = 64 << 10;
  private static final long ALLOCATION_PER_INPUT_BYTE = 256;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** Runs the code under test. It throws {@link AssertionError} for a property of its own. */
  public interface Body {
    void processInput(byte[] input) throws Exception;
  }

  /** Returns a target that may refuse no input. */
  public static FuzzTarget create(String name, List<byte[]> seeds, Body body) {
    return new FuzzTarget(name, seeds, body, List.of(), PARSER_ALLOCATION_BYTES);
  }

  /** Returns a target for a format in which each value has exactly one encoding. */
  public static <T extends Encodable> FuzzTarget createCanonical(
      String name, Class<T> type, Function<byte[], T> decoder) {
    return create(
            name,
            Samples.encodeSamples(type),
            input -> checkCanonical(input, decoder.apply(input).encode()))
        .withException(MalformedDataException.class);
  }

  public static <T extends Encodable> FuzzTarget createCodec(
      String name, Class<T> type, Function<Decoder, T> reader) {
    return createCanonical(name, type, input -> Decoder.decode(input, reader));
  }

  public static void checkCanonical(byte[] input, byte[] encoded) {
    if (!Arrays.equals(input, encoded)) {
      throw new AssertionError(
          "the input is accepted, but its value encodes to hex="
              + HexFormat.of().formatHex(encoded));
    }
  }

  public static List<byte[]> encodeTexts(String... texts) {
    return Arrays.stream(texts).map(text -> text.getBytes(StandardCharsets.UTF_8)).toList();
  }

  /** Returns a file that is deleted at exit, for a parser that takes a path. */
  public static Path createScratchFile() {
    try {
      Path file = Files.createTempFile("gridcast-fuzz", ".input");
      file.toFile().deleteOnExit();
      return file;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public FuzzTarget withException(Class<? extends Exception> type) {
    List<Class<? extends Exception>> types = new ArrayList<>(declaredExceptions);
    types.add(type);
    return new FuzzTarget(name, seeds, body, types, baseAllocationBytes);
  }

  public FuzzTarget withAllocationMib(int mebibytes) {
    return new FuzzTarget(name, seeds, body, declaredExceptions, (long) mebibytes << 20);
  }

  /** Returns whether the target accepted {@code input}, and throws if a property is violated. */
  public boolean checkInput(byte[] input) throws Exception {
    long maxBytes = baseAllocationBytes + ALLOCATION_PER_INPUT_BYTE * input.length;
    long allocatedBytes = 0;
    // The first run of a code path also allocates for class loading, so an excess must repeat.
    for (int attempt = 0; attempt < 3; attempt++) {
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      boolean accepted = runBody(input);
      allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
      if (allocatedBytes <= maxBytes) {
        return accepted;
      }
    }
    throw new AssertionError("allocatedBytes=" + allocatedBytes + " exceeds maxBytes=" + maxBytes);
  }

  @Override
  public String toString() {
    return name;
  }

  private boolean runBody(byte[] input) throws Exception {
    try {
      body.processInput(input);
      return true;
    } catch (Exception e) {
      if (declaredExceptions.stream().noneMatch(type -> type.isInstance(e))) {
        throw e;
      }
      return false;
    }
  }
}
