package io.gridcast.gateway;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.LinkLayer;
import java.io.IOException;
import java.time.Duration;

/** Sends one connection's counter interrogations and clock synchronizations. */
final class StationRequests {
  private final GatewayContext context;
  private final Heartbeats heartbeats;
  private long counterDueNanos;
  private long clockDueNanos;

  StationRequests(GatewayContext context, Heartbeats heartbeats) {
    this.context = context;
    this.heartbeats = heartbeats;
    scheduleRequests();
  }

  /** Makes both due, as after a restart of the outstation. */
  void scheduleRequests() {
    counterDueNanos = context.getNanos();
    clockDueNanos = context.getNanos();
  }

  void sendDueRequests(LinkLayer link) throws IOException {
    GatewaySettings settings = context.settings();
    long nowNanos = context.getNanos();
    if (isDue(settings.clockInterval(), clockDueNanos) && link.canSendAsdu()) {
      clockDueNanos = nowNanos + settings.clockInterval().toNanos();
      link.sendAsdu(
          settings.encoder().encodeClockSynchronization(context.clock().getWallTime()), nowNanos);
    }
    // Before the connection has settled, the answer could be a replay, and would not be topical.
    if (isDue(settings.counterInterval(), counterDueNanos)
        && heartbeats.isSettled()
        && link.canSendAsdu()) {
      counterDueNanos = nowNanos + settings.counterInterval().toNanos();
      link.sendAsdu(Asdu.createCounterInterrogation(settings.encoder().commonAddress()), nowNanos);
    }
  }

  /** Returns whether {@code asdu} answers one of these requests. */
  boolean handleResponse(Asdu asdu) {
    boolean isCounter = asdu.typeId() == Asdu.TYPE_COUNTER_INTERROGATION;
    if (!isCounter && asdu.typeId() != Asdu.TYPE_CLOCK_SYNCHRONIZATION) {
      return false;
    }
    String refusal = asdu.describeRefusal();
    if (refusal != null) {
      String request = isCounter ? "counter interrogation" : "clock synchronization";
      context
          .log()
          .writeLimitedLine(request, "the outstation refused the " + request + ": " + refusal);
    }
    return true;
  }

  private boolean isDue(Duration interval, long dueNanos) {
    return !interval.isZero() && context.getNanos() >= dueNanos;
  }
}
