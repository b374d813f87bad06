package io.gridcast.provisioning.backup;

import io.gridcast.base.Digest;
import io.gridcast.client.ClientBundle;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.protocol.transfer.TransferPort;
import io.gridcast.wormhole.api.HistoryId;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

/** Asks a group whether it was ever written. */
public final class EmptyGroups {
  /** No group has adopted this root. */
  private static final Digest UNKNOWN_ROOT = Digest.compute(new byte[1]);

  private EmptyGroups() {}

  /** Returns whether {@code group} would accept a restore, as only an empty one does. */
  public static boolean isEmpty(ClientBundle administrator, int group) throws IOException {
    try (AdministratorSession session =
        new AdministratorSession(administrator, List.of(group), line -> {})) {
      TransferPort.Reply reply =
          Objects.requireNonNull(
              session
                  .callGroups(key -> new TransferOrder(TransferOrder.Step.END, 0, null))
                  .get(group));
      GroupSnapshot probe =
          new GroupSnapshot(
              group,
              UNKNOWN_ROOT,
              0,
              0,
              new HistoryId(0),
              List.of(),
              administrator.getGroup(group).descriptor().authorityKey(),
              reply.result().summary());
      TransferOrder order = new TransferOrder(TransferOrder.Step.CHECK, 0, probe);
      if (!(session.callGroup(group, order).join() instanceof TransferPort.Failure failure)) {
        return true;
      } else if (!failure.isRefusal()) {
        throw new IOException("group=" + group + " did not answer: " + failure.message());
      }
      return false;
    }
  }
}
