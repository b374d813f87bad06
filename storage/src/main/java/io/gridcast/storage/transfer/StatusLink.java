package io.gridcast.storage.transfer;

import io.gridcast.base.Decoder;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.link.Network;
import io.gridcast.protocol.transfer.TransferStatus;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Holds one member's last status of each group's transfer. */
final class StatusLink extends MemberLink {
  /** A member reports at most 2 transfers of each group. The oldest reports are dropped. */
  private static final int MAX_STATUSES = 4 * Placement.MAX_GROUPS;

  private record Key(int group, long transferId) {}

  private final Map<Key, TransferStatus> statuses = new LinkedHashMap<>();

  StatusLink(Network network, int slot) {
    super(network, slot, LinkRouter.STATUS_HELLO, TransferStatus.FRAME_BYTES);
  }

  @Nullable TransferStatus findStatus(int group, long transferId) {
    return statuses.get(new Key(group, transferId));
  }

  @Override
  void handleFrame(byte[] frame) {
    TransferStatus status = Decoder.decode(frame, TransferStatus::readFrom);
    statuses.put(new Key(status.group(), status.transferId()), status);
    if (statuses.size() > MAX_STATUSES) {
      statuses.remove(statuses.keySet().iterator().next());
    }
  }

  @Override
  void clearState() {
    statuses.clear();
  }
}
