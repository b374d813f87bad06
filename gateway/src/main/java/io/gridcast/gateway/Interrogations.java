package io.gridcast.gateway;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.InterrogationSchedule;
import io.gridcast.gateway.iec104.LinkLayer;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The station interrogations of one connection. Its common addresses take turns, since an
 * outstation may refuse a second interrogation, or abort the first for it.
 */
final class Interrogations {
  /** An interrogation overtakes buffered events, so the first waits this long for a heartbeat. */
  private static final long FIRST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Not every outstation sends a termination, so a turn also ends after this long without data. */
  private static final long TURN_IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long MAX_TURN_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final GatewayContext context;

  /** By common address. The one whose turn was longest ago is first. */
  private final Map<Integer, InterrogationSchedule> schedules = new LinkedHashMap<>();

  private final Set<Integer> terminatedAddresses = new HashSet<>();
  private int turnAddress;
  private long turnStartNanos;
  private long turnEndNanos = Long.MIN_VALUE;

  Interrogations(GatewayContext context) {
    this.context = context;
    for (int address : context.settings().encoder().commonAddresses().listAddresses()) {
      schedules.put(
          address,
          new InterrogationSchedule(
              context.settings().interrogationInterval(),
              context.getNanos() + FIRST_TIMEOUT_NANOS));
    }
  }

  /** The group invalidates all points of a connection at once, so this covers each address. */
  void scheduleInterrogations(long atNanos) {
    schedules.values().forEach(schedule -> schedule.scheduleInterrogation(atNanos));
  }

  void recordDataLoss() {
    schedules.values().forEach(InterrogationSchedule::recordDataLoss);
  }

  /** Returns whether it has sent one. */
  boolean sendDueInterrogation(LinkLayer link) throws IOException {
    if (!link.canSendAsdu()) {
      return false;
    }
    long nowNanos = context.getNanos();
    for (Map.Entry<Integer, InterrogationSchedule> entry : schedules.entrySet()) {
      int address = entry.getKey();
      InterrogationSchedule schedule = entry.getValue();
      if ((nowNanos >= turnEndNanos || schedules.size() == 1)
          && schedule.pollInterrogation(nowNanos)) {
        schedules.remove(address);
        schedules.put(address, schedule);
        turnAddress = address;
        turnStartNanos = nowNanos;
        turnEndNanos = nowNanos + TURN_IDLE_TIMEOUT_NANOS;
        link.sendAsdu(Asdu.createInterrogation(address), nowNanos);
        return true;
      }
    }
    return false;
  }

  void recordInterrogatedValues(int commonAddress) {
    getSchedule(commonAddress).recordResponse();
    if (commonAddress == turnAddress && context.getNanos() < turnEndNanos) {
      turnEndNanos =
          Math.min(context.getNanos() + TURN_IDLE_TIMEOUT_NANOS, turnStartNanos + MAX_TURN_NANOS);
    }
  }

  /** Returns whether {@code response} completes an interrogation of all common addresses. */
  boolean handleResponse(Asdu response) {
    int address = response.commonAddress();
    InterrogationSchedule schedule = getSchedule(address);
    boolean isTermination = response.getCause() == Asdu.CAUSE_ACTIVATION_TERMINATION;
    String refusal = response.describeRefusal();
    if (isTermination) {
      schedule.recordTermination();
    }
    if (address == turnAddress && (isTermination || refusal != null)) {
      turnEndNanos = Long.MIN_VALUE;
    }
    if (refusal != null) {
      schedule.recordRefusal(context.getNanos());
      String scope = schedules.size() == 1 ? "" : " of commonAddress=" + address;
      context.log().writeLine("the outstation refused the interrogation" + scope + ": " + refusal);
    } else if (isTermination) {
      schedule.recordResponse();
      terminatedAddresses.add(address);
    } else if (response.getCause() == Asdu.CAUSE_ACTIVATION_CONFIRMATION) {
      schedule.recordConfirmation();
    }
    boolean isComplete = terminatedAddresses.size() == schedules.size();
    if (isComplete) {
      terminatedAddresses.clear();
    }
    return isComplete;
  }

  private InterrogationSchedule getSchedule(int commonAddress) {
    return Objects.requireNonNull(schedules.get(commonAddress));
  }
}
