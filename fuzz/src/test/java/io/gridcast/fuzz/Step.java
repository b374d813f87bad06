package io.gridcast.fuzz;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.ArrayList;
import java.util.List;

/** One step of a stateful target's input: an operation byte, a length byte and the data. */
public record Step(int operation, byte[] data) implements Encodable {
  private static final int MAX_STEPS = 64;
  private static final int MAX_DATA_BYTES = 255;

  public Step {
    if (data.length > MAX_DATA_BYTES) {
      throw new IllegalArgumentException("dataBytes=" + data.length + " exceeds " + MAX_DATA_BYTES);
    }
  }

  /** Splits any input into steps, so that every mutation is still a script. */
  public static List<Step> parseScript(byte[] input) {
    Decoder decoder = new Decoder(input);
    List<Step> steps = new ArrayList<>();
    while (decoder.getRemaining() >= 2 && steps.size() < MAX_STEPS) {
      int operation = decoder.getByte();
      int length = decoder.getByte();
      steps.add(
          new Step(operation, decoder.getFixedBytes(Math.min(length, decoder.getRemaining()))));
    }
    return steps;
  }

  public static byte[] encodeScript(List<Step> steps) {
    Encoder encoder = new Encoder(256);
    steps.forEach(encoder::put);
    return encoder.toBytes();
  }

  /** Returns the first data byte as a small argument, or 0. */
  public int getArgument() {
    return data.length == 0 ? 0 : Byte.toUnsignedInt(data[0]);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putByte(operation).putByte(data.length).putFixedBytes(data);
  }
}
