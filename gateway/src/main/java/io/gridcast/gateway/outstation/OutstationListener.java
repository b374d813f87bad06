package io.gridcast.gateway.outstation;

import io.gridcast.gateway.iec104.Asdu;

/** Observes an outstation. A callback must not call the outstation. */
public interface OutstationListener {
  default void onLinkStarted(OutstationLink link) {}

  default void onLinkClosed(OutstationLink link, String reason) {}

  default void onAsduReceived(OutstationLink link, Asdu asdu) {}

  default void onAsduSent(OutstationLink link, Asdu asdu) {}

  /** Called for each oldest ASDU that a full queue discards. */
  default void onQueueOverflow() {}
}
