package io.gridcast.base;

/** A rate limit on a caller-supplied monotonic clock. It starts full, and may go into debt. */
public final class TokenBucket {
  private final double tokensPerNano;
  private final double capacity;
  private double tokenCount;
  private long refilledAtNanos;

  public TokenBucket(double tokensPerSecond, double capacity, long nowNanos) {
    this.tokensPerNano = tokensPerSecond / 1e9;
    this.capacity = capacity;
    this.tokenCount = capacity;
    this.refilledAtNanos = nowNanos;
  }

  /** Takes {@code amount} tokens if the bucket holds that many. */
  public boolean tryTake(double amount, long nowNanos) {
    if (getWaitNanos(amount, nowNanos) > 0) {
      return false;
    }
    tokenCount -= amount;
    return true;
  }

  /** Takes {@code amount} tokens, going into debt if necessary. */
  public void take(double amount, long nowNanos) {
    refill(nowNanos);
    tokenCount -= amount;
  }

  /** Puts back tokens that were taken, up to the capacity. */
  public void returnTokens(double amount) {
    tokenCount = Math.min(capacity, tokenCount + amount);
  }

  /** Returns the time until the bucket holds {@code amount} tokens, or 0 if it does. */
  public long getWaitNanos(double amount, long nowNanos) {
    refill(nowNanos);
    return tokenCount >= amount ? 0 : (long) ((amount - tokenCount) / tokensPerNano) + 1;
  }

  private void refill(long nowNanos) {
    if (nowNanos > refilledAtNanos) {
      tokenCount = Math.min(capacity, tokenCount + (nowNanos - refilledAtNanos) * tokensPerNano);
      refilledAtNanos = nowNanos;
    }
  }
}
