package io.gridcast.storage.transfer;

import io.gridcast.storage.BackgroundTasks;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.file.NodeFile;
import io.gridcast.wormhole.api.Thresholds;

/** What the parts of the transfer thread share. */
record TransferContext(
    int addressIndex,
    StoreOptions options,
    StatePorts ports,
    NodeFile nodeFile,
    BackgroundTasks tasks,
    Mailbox mailbox,
    TransferCounters counters) {
  int getOwnSlot() {
    return addressIndex % Thresholds.SLOT_COUNT;
  }
}
