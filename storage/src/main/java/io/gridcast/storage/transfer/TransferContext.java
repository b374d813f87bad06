package io.gridcast.storage.transfer;

import io.gridcast.storage.BackgroundTasks;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.StoreOptions;
import io.gridcast.wormhole.api.Thresholds;

/** What the parts of the transfer thread share. */
record TransferContext(
    int addressIndex,
    StoreOptions options,
    LsmOptions format,
    StatePorts ports,
    BackgroundTasks tasks,
    Mailbox mailbox,
    TransferCounters counters) {
  static TransferContext createContext(
      int addressIndex, StoreOptions options, LsmOptions format, StatePorts ports) {
    return new TransferContext(
        addressIndex,
        options,
        format,
        ports,
        new BackgroundTasks(ports.workers(), ports.wakeOrdering()),
        new Mailbox(ports.wakeTransfer()),
        new TransferCounters());
  }

  int getOwnSlot() {
    return addressIndex % Thresholds.SLOT_COUNT;
  }
}
