package io.gridcast.gateway.iec104;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Decides when one connection sends a station interrogation. It has no clock. */
public final class InterrogationSchedule {
  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long MAX_RECOVERY_DELAY_NANOS = TimeUnit.MINUTES.toNanos(15);

  /** A running interrogation has ended after this long without data. It is the default t1. */
  private static final long DATA_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** The longest interrogation, of 65,536 points at 64 kbit/s, takes less. */
  private static final long MAX_DURATION_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final long intervalNanos;
  private long retryDelayNanos = MIN_RETRY_DELAY_NANOS;
  private long recoveryDelayNanos = MIN_RETRY_DELAY_NANOS;
  private long dueNanos;
  private long sendNanos;
  private boolean awaitingResponse;
  private boolean sendsConfirmations;
  private boolean awaitingConfirmation;

  /** Whether a confirmed interrogation has not been terminated. */
  private boolean isRunning;

  private long polledAtNanos;
  private boolean dataLost;

  /** An {@code interval} of zero disables periodic interrogations. */
  public InterrogationSchedule(Duration interval, long firstDueNanos) {
    intervalNanos = interval.toNanos();
    dueNanos = firstDueNanos;
    sendNanos = firstDueNanos;
  }

  /** Returns whether an interrogation is due, in which case the caller must send it. */
  public boolean pollInterrogation(long nowNanos) {
    polledAtNanos = nowNanos;
    if (nowNanos < dueNanos && !(dataLost && nowNanos - sendNanos >= recoveryDelayNanos)) {
      return false;
    }
    // The malformed ASDU may be part of every response, so recoveries in a row back off.
    recoveryDelayNanos =
        dataLost
            ? Math.min(2 * recoveryDelayNanos, MAX_RECOVERY_DELAY_NANOS)
            : MIN_RETRY_DELAY_NANOS;
    dataLost = false;
    awaitingResponse = true;
    awaitingConfirmation = sendsConfirmations;
    sendNanos = nowNanos;
    dueNanos =
        nowNanos
            + (intervalNanos == 0
                ? RESPONSE_TIMEOUT_NANOS
                : Math.min(intervalNanos, RESPONSE_TIMEOUT_NANOS));
    return true;
  }

  /** Records a positive activation confirmation. */
  public void recordConfirmation() {
    sendsConfirmations = true;
    isRunning = true;
    awaitingConfirmation = false;
  }

  /** Records interrogated data or a termination. Not every outstation sends the latter. */
  public void recordResponse() {
    if (awaitingResponse && awaitingConfirmation) {
      // It is unsolicited, or from an earlier interrogation, during which a request may be ignored.
      if (isRunning) {
        long endNanos =
            Math.min(polledAtNanos + DATA_TIMEOUT_NANOS, sendNanos + MAX_DURATION_NANOS);
        dueNanos = Math.max(dueNanos, endNanos);
      }
    } else if (awaitingResponse) {
      awaitingResponse = false;
      dueNanos = intervalNanos == 0 ? Long.MAX_VALUE : sendNanos + intervalNanos;
    }
  }

  /** Records a positive or negative termination. */
  public void recordTermination() {
    isRunning = false;
  }

  /** Records a negative confirmation or termination. */
  public void recordRefusal(long nowNanos) {
    scheduleInterrogation(nowNanos + retryDelayNanos);
    retryDelayNanos = Math.min(2 * retryDelayNanos, RESPONSE_TIMEOUT_NANOS);
  }

  /** Records that an ASDU was skipped, so that some point may have an old value. */
  public void recordDataLoss() {
    dataLost = true;
  }

  /** Makes an interrogation due at {@code atNanos} or earlier. */
  public void scheduleInterrogation(long atNanos) {
    awaitingResponse = false;
    dueNanos = Math.min(dueNanos, atNanos);
  }
}
