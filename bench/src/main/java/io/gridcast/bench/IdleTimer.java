package io.gridcast.bench;

/** Measures the longest time in which a fault's count of actions did not grow. */
public final class IdleTimer {
  private long lastActionCount;
  private long lastActionMicros;
  private long maxIdleMicros;

  public IdleTimer(long startMicros) {
    lastActionMicros = startMicros;
  }

  /** Only an unchanged count proves idle time, so a late sample adds none. */
  public void recordSample(long actionCount, long nowMicros) {
    if (actionCount > lastActionCount) {
      lastActionCount = actionCount;
      lastActionMicros = nowMicros;
    }
    maxIdleMicros = Math.max(maxIdleMicros, nowMicros - lastActionMicros);
  }

  public long getMaxIdleMicros() {
    return maxIdleMicros;
  }
}
