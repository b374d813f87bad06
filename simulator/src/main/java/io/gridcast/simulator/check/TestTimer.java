package io.gridcast.simulator.check;

import io.gridcast.api.DueTimer;
import io.gridcast.api.Role;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A timer of the {@link CheckingStateMachine}. An update's padding sets or cancels it. */
public record TestTimer(Behavior behavior, int number) {
  /** In place of a delay, it cancels the timer. */
  public static final int CANCEL = -1;

  private static final byte[] PADDING_PREFIX = "set-timer".getBytes(StandardCharsets.US_ASCII);
  private static final int PADDING_BYTES = PADDING_PREFIX.length + 1 + 2 * Integer.BYTES;
  private static final long COUNTDOWN_STEP_MICROS = 150_000;

  /** What its call does after extending the hash chain and broadcasting an event. */
  public enum Behavior {
    PLAIN,
    /** Sets the timer with the next lower number, down to 0. */
    COUNT_DOWN,
    /** Cancels the timer with the next higher number, which may be due at the same entry. */
    CANCEL_NEXT,
    /** Sets itself again and then throws, so that it must not fire again. */
    THROW,
    /** Never returns in a verified version. */
    HANG
  }

  public static TestTimer decodeKey(byte[] key) {
    return Decoder.decode(key, TestTimer::readFrom);
  }

  public byte[] createPadding(int delayMillis) {
    return new Encoder(PADDING_BYTES)
        .putFixedBytes(PADDING_PREFIX)
        .putFixedBytes(encodeKey())
        .putInt(delayMillis)
        .toBytes();
  }

  static void applyPadding(byte[] padding, long timestampMicros, Transaction transaction) {
    Decoder decoder = new Decoder(padding);
    if (padding.length != PADDING_BYTES
        || !Arrays.equals(decoder.getFixedBytes(PADDING_PREFIX.length), PADDING_PREFIX)) {
      return;
    }
    byte[] key = readFrom(decoder).encodeKey();
    int delayMillis = decoder.getInt();
    if (delayMillis == CANCEL) {
      transaction.cancelTimer(key);
    } else {
      transaction.setTimer(key, timestampMicros + 1000L * delayMillis);
    }
  }

  void applyBehavior(DueTimer timer, byte[] chain, Transaction transaction) {
    transaction.broadcastEvent(Role.CONSOLE, chain, Transaction.NO_EXPIRY);
    if (behavior == Behavior.COUNT_DOWN && number > 0) {
      transaction.setTimer(
          new TestTimer(behavior, number - 1).encodeKey(),
          timer.timestampMicros() + COUNTDOWN_STEP_MICROS);
    } else if (behavior == Behavior.CANCEL_NEXT) {
      transaction.cancelTimer(new TestTimer(behavior, number + 1).encodeKey());
    } else if (behavior == Behavior.THROW) {
      transaction.setTimer(timer.key(), 0);
      throw new IllegalStateException("failed " + this);
    }
  }

  private byte[] encodeKey() {
    return new Encoder(5).putEnum(behavior).putInt(number).toBytes();
  }

  private static TestTimer readFrom(Decoder decoder) {
    return new TestTimer(decoder.getEnum(Behavior.values()), decoder.getInt());
  }
}
