package io.gridcast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.nio.ByteBuffer;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * An update appends a numbered row with the result of the case that it names, and returns the row.
 * A query returns the row with a given number.
 */
public final class FaultyApplication implements StateMachine {
  private static final byte[] COUNT_KEY = {0};

  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    String caseName = new String(message.payload(), UTF_8);
    byte[] storedCount = transaction.get(COUNT_KEY);
    int rowCount = storedCount == null ? 0 : ByteBuffer.wrap(storedCount).getInt();
    transaction.put(COUNT_KEY, ByteBuffer.allocate(4).putInt(rowCount + 1).array());
    try {
      byte[] row = (rowCount + ":" + caseName + ":" + runCase(caseName)).getBytes(UTF_8);
      transaction.put(Integer.toString(rowCount).getBytes(UTF_8), row);
      return row;
    } catch (IOException | ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    byte[] row = state.get(message.payload());
    return row == null ? new byte[0] : row;
  }

  private static Object runCase(String caseName) throws IOException, ReflectiveOperationException {
    return switch (caseName) {
      case "identity hashes" -> new Object().hashCode() + ChronoField.YEAR.hashCode();
      case "NaN bits" -> Double.doubleToRawLongBits(addNumbers(0x7ff8L << 48, 0xfff8L << 48));
      case "serialized set" ->
          Arrays.hashCode(serializeValue(copyValue(Set.of(ChronoField.values()))));
      case "reflective clock" -> System.class.getMethod("nanoTime").invoke(null);
      case "reflective exit" -> System.class.getMethod("exit", int.class).invoke(null, 0);
      case "JDK loop" -> createSharedLists().hashCode();
      case "stack overflow" -> "a".repeat(3_000_000).matches("(a|b)*");
      case "exhausted memory" -> fillHeap();
      case "standard streams" -> {
        System.out.println("printed by the application");
        yield System.in.read();
      }
      case "plain" -> addNumbers(1, 2); // A member compiles the method, unlike a new one.
      default -> System.nanoTime(); // As a library would that logs a malformed message.
    };
  }

  private static double addNumbers(long firstBits, long secondBits) {
    double sum = 0;
    for (int index = 0; index < 1000; index++) {
      sum = Double.longBitsToDouble(firstBits) + Double.longBitsToDouble(secondBits);
    }
    return sum;
  }

  private static byte[] serializeValue(Object value) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream output = new ObjectOutputStream(bytes)) {
      output.writeObject(value);
    }
    return bytes.toByteArray();
  }

  private static Object copyValue(Object value) throws IOException, ClassNotFoundException {
    return new ObjectInputStream(new ByteArrayInputStream(serializeValue(value))).readObject();
  }

  /** The result's hash visits 2^60 lists, and calls no code of this jar. */
  private static List<?> createSharedLists() {
    List<?> tree = List.of();
    for (int level = 0; level < 60; level++) {
      tree = List.of(tree, tree);
    }
    return tree;
  }

  private static int fillHeap() {
    List<byte[]> blocks = new ArrayList<>();
    while (blocks.size() < Integer.MAX_VALUE) {
      blocks.add(new byte[128 << 20]);
    }
    return blocks.size();
  }
}
