package io.gridcast.wormhole.log;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.Storage;
import io.gridcast.wormhole.WormholePorts;
import io.gridcast.wormhole.api.Budgets;
import java.util.Arrays;

/**
 * This host's copy of the cell's time: its monotonic clock plus an offset. The wall clocks set it
 * when an epoch begins, and afterwards only steer its rate. Within an epoch, the difference of two
 * readings is therefore the time that really passed.
 */
final class AgreedClock {
  private static final String FILE_NAME = "clock-v1";
  private static final long MAX_UNSAVED_MICROS = 50_000;

  private final WormholePorts ports;
  private final Storage storage;

  /** When the epoch began, or 0 while this host does not know the cell's time. */
  private long epochMicros;

  private long offsetMicros;
  private long slewedOffsetMicros;
  private long slewedAtNanos;
  private long savedEpochMicros;
  private long savedOffsetMicros;

  /**
   * A saved offset holds until the machine reboots, or until a backup is restored. The backup may
   * hold a command without its claim, so it needs an epoch.
   */
  AgreedClock(WormholePorts ports, Storage storage) {
    this.ports = ports;
    this.storage = storage;
    byte[] saved = Arrays.copyOf(storage.read(FILE_NAME), 2 * Long.BYTES + Digest.BYTES);
    Decoder decoder = new Decoder(saved);
    epochMicros = decoder.getLong();
    offsetMicros = decoder.getLong();
    if (!Arrays.equals(saved, encodeFile()) || storage.isCopy(FILE_NAME)) {
      epochMicros = 0;
    }
    slewedAtNanos = ports.getNanos();
    if (isKnown() && ports.getSyncedMicros() > 0) {
      slewedAtNanos -= Math.max(0, getMicros() - ports.getSyncedMicros()) * 1000;
    }
  }

  boolean isKnown() {
    return epochMicros != 0;
  }

  long getEpochMicros() {
    return epochMicros;
  }

  long getMicros() {
    return isKnown() ? ports.getNanos() / 1000 + offsetMicros : ports.getWallMicros();
  }

  /** The latest reading wins, since a delayed frame or a frozen machine can only lag. */
  void adoptReading(long otherEpochMicros, long otherMicros) {
    if (otherEpochMicros != 0 && otherEpochMicros >= epochMicros) {
      long otherOffsetMicros = otherMicros - ports.getNanos() / 1000;
      offsetMicros =
          otherEpochMicros == epochMicros
              ? Math.max(offsetMicros, otherOffsetMicros)
              : otherOffsetMicros;
      epochMicros = otherEpochMicros;
      saveIfChanged();
    }
  }

  void discardEpochAfter(long maxEpochMicros) {
    epochMicros = epochMicros > maxEpochMicros ? 0 : epochMicros;
  }

  /** An adopted reading counts toward the limit, or the slews of all hosts would add up. */
  void slewToward(long wallMicros, long elapsedNanos) {
    long maxMicros = computeMaxSlewMicros(elapsedNanos);
    long adoptedMicros = Math.max(0, offsetMicros - slewedOffsetMicros);
    long maxForwardMicros = Math.max(0, maxMicros - adoptedMicros);
    offsetMicros += Math.max(-maxMicros, Math.min(maxForwardMicros, wallMicros - getMicros()));
    slewedOffsetMicros = offsetMicros;
    slewedAtNanos = ports.getNanos();
  }

  /**
   * Makes the backward slews that this host has missed while it was paused or down. The others
   * would otherwise adopt its reading, and step forward. The peers' wall clocks are not known yet.
   */
  void applyMissedSlew(long slewIntervalNanos) {
    long missedNanos = ports.getNanos() - slewedAtNanos - slewIntervalNanos;
    if (missedNanos > slewIntervalNanos) {
      long leadMicros = Math.max(0, getMicros() - ports.getWallMicros());
      offsetMicros -= Math.min(leadMicros, computeMaxSlewMicros(missedNanos));
      slewedAtNanos += missedNanos;
    }
  }

  private static long computeMaxSlewMicros(long elapsedNanos) {
    return elapsedNanos / 1000 * Budgets.MAX_CLOCK_SLEW_PPM / 1_000_000;
  }

  private void saveIfChanged() {
    if (epochMicros != savedEpochMicros
        || Math.abs(offsetMicros - savedOffsetMicros) > MAX_UNSAVED_MICROS) {
      savedEpochMicros = epochMicros;
      savedOffsetMicros = offsetMicros;
      // A partial write would have to read the block, which may be unreadable.
      storage.write(FILE_NAME, 0, Arrays.copyOf(encodeFile(), Storage.BLOCK_BYTES), () -> {});
    }
  }

  /** The digest fails for a damaged file, and for one of another machine or boot. */
  private byte[] encodeFile() {
    byte[] fields = new Encoder(16).putLong(epochMicros).putLong(offsetMicros).toBytes();
    Digest digest =
        Digest.compute(
            new Encoder(24).putFixedBytes(fields).putLong(ports.getMachineBootId()).toBytes());
    return new Encoder(48).putFixedBytes(fields).put(digest).toBytes();
  }
}
