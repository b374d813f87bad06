package io.gridcast.gateway;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.CommandEncoder;
import io.gridcast.gateway.iec104.LinkLayer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/** Sends one connection's counter interrogations and clock synchronizations. */
final class StationRequests {
  private final GatewayContext context;
  private final Heartbeats heartbeats;
  private final Queue<Integer> unsynchronizedAddresses = new ArrayDeque<>();
  private final Queue<Integer> unreadCounterAddresses = new ArrayDeque<>();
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
    CommandEncoder encoder = settings.encoder();
    if (unsynchronizedAddresses.isEmpty() && isDue(settings.clockInterval(), clockDueNanos)) {
      clockDueNanos = nowNanos + settings.clockInterval().toNanos();
      unsynchronizedAddresses.addAll(encoder.commonAddresses().listAddresses());
    }
    // Before the connection has settled, the answer could be a replay, and would not be topical.
    if (unreadCounterAddresses.isEmpty()
        && isDue(settings.counterInterval(), counterDueNanos)
        && heartbeats.isSettled()) {
      counterDueNanos = nowNanos + settings.counterInterval().toNanos();
      unreadCounterAddresses.addAll(encoder.commonAddresses().listAddresses());
    }
    while (!unsynchronizedAddresses.isEmpty() && link.canSendAsdu()) {
      link.sendAsdu(
          encoder.encodeClockSynchronization(
              unsynchronizedAddresses.remove(), context.clock().getWallTime()),
          nowNanos);
    }
    while (!unreadCounterAddresses.isEmpty() && link.canSendAsdu()) {
      link.sendAsdu(Asdu.createCounterInterrogation(unreadCounterAddresses.remove()), nowNanos);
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
          .writeLimitedLine(
              request,
              "the outstation refused the "
                  + request
                  + " of commonAddress="
                  + asdu.commonAddress()
                  + ": "
                  + refusal);
    }
    return true;
  }

  private boolean isDue(Duration interval, long dueNanos) {
    return !interval.isZero() && context.getNanos() >= dueNanos;
  }
}
