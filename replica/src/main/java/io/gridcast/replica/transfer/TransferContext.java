package io.gridcast.replica.transfer;

import io.gridcast.replica.storage.BackgroundTasks;
import io.gridcast.replica.storage.StoreOptions;
import io.gridcast.replica.storage.file.NodeFile;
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
