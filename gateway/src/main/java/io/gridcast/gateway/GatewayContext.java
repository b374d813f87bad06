package io.gridcast.gateway;

/** What all parts of one {@link GatewayCore} share. */
record GatewayContext(
    GatewaySettings settings,
    GatewayClock clock,
    GroupCalls group,
    SpoolPort spool,
    GatewayLog log) {
  long getNanos() {
    return clock.getNanos();
  }
}
