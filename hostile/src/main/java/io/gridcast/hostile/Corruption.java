package io.gridcast.hostile;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Ways of damaging bytes. */
final class Corruption {
  private static final int MAX_RANDOM_BYTES = 256;

  private Corruption() {}

  /** Returns a copy that differs in its last bit, or one byte if {@code bytes} is empty. */
  static byte[] flipLastBit(byte[] bytes) {
    byte[] copy = Arrays.copyOf(bytes, Math.max(1, bytes.length));
    copy[copy.length - 1] ^= 1;
    return copy;
  }

  /** Returns a truncated, padded or partly overwritten copy of {@code frame}, or random bytes. */
  static byte[] mangleFrame(byte[] frame, SplittableRandom random) {
    return switch (random.nextInt(4)) {
      case 0 -> Arrays.copyOf(frame, random.nextInt(frame.length));
      case 1 -> Arrays.copyOf(frame, frame.length + 1 + random.nextInt(MAX_RANDOM_BYTES));
      case 2 -> {
        byte[] copy = frame.clone();
        int startIndex = random.nextInt(copy.length);
        // Where this hits a length or a count, it claims about 2 GiB.
        Arrays.fill(
            copy, startIndex, Math.min(copy.length, startIndex + Integer.BYTES), Byte.MAX_VALUE);
        yield copy;
      }
      default -> {
        byte[] bytes = new byte[random.nextInt(MAX_RANDOM_BYTES)];
        random.nextBytes(bytes);
        yield bytes;
      }
    };
  }
}
