package io.gridcast.grid.message;

import java.util.Arrays;
import java.util.List;

/**
 * The quality of a point's value.
 *
 * @param bits the {@link Flag} masks that are set; all but {@link Flag#AMBIGUOUS_TIME} are those of
 *     IEC 60870-5's QDS octet
 */
public record Quality(int bits) {
  public static final int ALL_BITS = 0xf3;
  public static final Quality GOOD = new Quality(0);

  /** A reason to doubt a value. */
  public enum Flag {
    INVALID(0x80),
    NOT_TOPICAL(0x40),
    SUBSTITUTED(0x20),
    BLOCKED(0x10),
    OVERFLOW(0x01),
    /**
     * The source time may be wrong by the offset of summer time. It says nothing about the value.
     */
    AMBIGUOUS_TIME(0x02);

    private final int mask;

    Flag(int mask) {
      this.mask = mask;
    }
  }

  public Quality {
    if ((bits & ~ALL_BITS) != 0) {
      throw new IllegalArgumentException("quality bits=" + bits + " include an undefined flag");
    }
  }

  public Quality withFlag(Flag flag) {
    return new Quality(bits | flag.mask);
  }

  public Quality withoutFlag(Flag flag) {
    return new Quality(bits & ~flag.mask);
  }

  public boolean hasFlag(Flag flag) {
    return (bits & flag.mask) != 0;
  }

  public List<Flag> getFlags() {
    return Arrays.stream(Flag.values()).filter(this::hasFlag).toList();
  }
}
