package io.gridcast.replica.execution.verified;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.ClientIds;
import io.gridcast.replica.execution.Call;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The senders whose calls the group refuses for a while, as replicated state. A call is judged by
 * the time of its commit, so only a decision changes the answer for it.
 *
 * <p>The sender null stands for all timers that views have set, and for those of an extension.
 * {@link #VALIDATION_ACCOUNT} stands for all calls that an extension gets from substations.
 */
final class Throttles implements Encodable {
  private static final long THROTTLE_MICROS = TimeUnit.SECONDS.toMicros(1);

  private static final long MAX_EXTENSION_MICROS = TimeUnit.SECONDS.toMicros(6);

  /** A rejection costs the group 2 s, and a sender may use a quarter of the group's time. */
  private static final long TIMEOUT_DEBT_MICROS = TimeUnit.SECONDS.toMicros(8);

  /** The grid application reserves this console for its extension. */
  private static final ClientId VALIDATION_ACCOUNT = ClientId.ofConsole(Integer.MAX_VALUE);

  private static final Throttle NONE = new Throttle(0, Call.NOT_QUEUED, 0);

  /**
   * @param endMicros calls that commit before this time are refused
   * @param exemptNumber the one call that runs regardless
   * @param debtEndMicros when the debt for the sender's timeouts is repaid
   */
  private record Throttle(long endMicros, long exemptNumber, long debtEndMicros) {}

  private final Map<@Nullable ClientId, Throttle> throttles = new LinkedHashMap<>();

  /** Follows from the active version, and so is not stored. */
  private boolean hasExtension;

  void setHasExtension(boolean value) {
    hasExtension = value;
  }

  long getTimerEndMicros(@Nullable ClientId owner) {
    return Math.max(getEndMicros(owner), hasExtension ? getEndMicros(null) : 0);
  }

  boolean refusesTimer(@Nullable ClientId owner, long callNumber, long commitMicros) {
    return refusesCall(owner, callNumber, commitMicros)
        || (hasExtension && refusesCall(null, callNumber, commitMicros));
  }

  boolean isThrottled(ClientId sender, long commitMicros) {
    return commitMicros < getEndMicros(sender);
  }

  private long getEndMicros(@Nullable ClientId sender) {
    return throttles.getOrDefault(sender, NONE).endMicros;
  }

  boolean refusesCall(@Nullable ClientId sender, long callNumber, long commitMicros) {
    Throttle throttle = throttles.getOrDefault(sender, NONE);
    return commitMicros < throttle.endMicros && callNumber != throttle.exemptNumber;
  }

  /** Returns whether the calls that substations commit at that time must not reach a worker. */
  boolean refusesValidations(long commitMicros) {
    return hasExtension && isThrottled(VALIDATION_ACCOUNT, commitMicros);
  }

  void throttleSender(ClientId sender, long exemptNumber, long nowMicros) {
    Throttle previous = throttles.getOrDefault(sender, NONE);
    long endMicros = Math.max(previous.endMicros, nowMicros + THROTTLE_MICROS);
    throttles.put(sender, new Throttle(endMicros, exemptNumber, previous.debtEndMicros));
  }

  /**
   * Extends the throttle of an exempt call's sender by 3 times the call's duration. Otherwise each
   * of its calls could outlast the throttle, and be exempt. Returns whether that changes the end.
   */
  boolean chargeExemptCall(ClientId sender, long callNumber, long callMicros, long nowMicros) {
    Throttle previous = throttles.getOrDefault(sender, NONE);
    long endMicros = nowMicros + Math.min(MAX_EXTENSION_MICROS, 3 * callMicros);
    if (callNumber != previous.exemptNumber || endMicros <= previous.endMicros) {
      return false;
    }
    throttles.put(sender, new Throttle(endMicros, Call.NOT_QUEUED, previous.debtEndMicros));
    return true;
  }

  /**
   * An extension's timers share one account. Otherwise its faults would refuse the telemetry of the
   * substations that own them, and 4 substations could use all of the group's time.
   */
  private void chargeTimeout(Call rejected, long nowMicros) {
    if (hasExtension && rejected.kind() == Call.Kind.TIMER) {
      // The next timer records the failure. If it were refused, the event could repeat without end.
      addTimeoutDebt(null, rejected.number() + 1, nowMicros);
    } else if (rejected.kind() != Call.Kind.VIEW) {
      addTimeoutDebt(rejected.origin().sender(), Call.NOT_QUEUED, nowMicros);
    }
  }

  /**
   * Charges a call that has timed out or was aborted. A substation does not choose the validations
   * of its claims, so they share an account that refuses no telemetry.
   */
  void chargeFault(Call faulty, boolean hasTimedOut, long nowMicros) {
    ClientId sender = faulty.origin().sender();
    boolean isTimer = faulty.kind() == Call.Kind.TIMER;
    if (hasExtension && !isTimer && sender != null && sender.role() == Role.SUBSTATION) {
      addTimeoutDebt(VALIDATION_ACCOUNT, Call.NOT_QUEUED, nowMicros);
    } else if (hasTimedOut || (isTimer && (hasExtension || sender == null))) {
      chargeTimeout(faulty, nowMicros); // Other aborted calls are charged as measured work.
    }
  }

  /** One timeout refuses nothing, so a single faulty message costs its sender no other. */
  private void addTimeoutDebt(@Nullable ClientId sender, long exemptNumber, long nowMicros) {
    Throttle previous = throttles.getOrDefault(sender, NONE);
    long debtStartMicros = Math.max(previous.debtEndMicros, nowMicros);
    long endMicros =
        Math.max(previous.endMicros, debtStartMicros > nowMicros ? debtStartMicros : 0);
    throttles.put(
        sender, new Throttle(endMicros, exemptNumber, debtStartMicros + TIMEOUT_DEBT_MICROS));
  }

  /** Forgets what cannot affect a call that has committed at or after {@code oldestMicros}. */
  void removeEndedBy(long oldestMicros) {
    throttles
        .values()
        .removeIf(each -> Math.max(each.endMicros, each.debtEndMicros) <= oldestMicros);
  }

  void restoreFrom(Decoder decoder) {
    for (int count = decoder.getInt(); count > 0; count--) {
      throttles.put(
          decoder.getBoolean() ? ClientIds.read(decoder) : null,
          new Throttle(decoder.getLong(), decoder.getLong(), decoder.getLong()));
    }
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putInt(throttles.size());
    throttles.forEach(
        (sender, throttle) -> {
          encoder.putBoolean(sender != null);
          if (sender != null) {
            ClientIds.write(encoder, sender);
          }
          encoder
              .putLong(throttle.endMicros)
              .putLong(throttle.exemptNumber)
              .putLong(throttle.debtEndMicros);
        });
  }
}
