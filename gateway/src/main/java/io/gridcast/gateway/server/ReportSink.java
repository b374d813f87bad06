package io.gridcast.gateway.server;

import io.gridcast.gateway.iec104.Asdu;

/** Passes spontaneous reports to each master that has started data transfer. */
interface ReportSink {
  boolean hasReceiver();

  void addReport(Asdu report);
}
