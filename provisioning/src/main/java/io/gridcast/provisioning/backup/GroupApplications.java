package io.gridcast.provisioning.backup;

import io.gridcast.base.Digest;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.Provisioner;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Asks the groups which application they run, since a directory does not know what was pinned. */
public final class GroupApplications {
  private GroupApplications() {}

  /**
   * Returns the {@code application} of each group's state summary.
   *
   * @throws IOException if a group does not answer
   */
  public static Set<Digest> fetchApplications(Deployment deployment) throws IOException {
    List<Integer> groups = deployment.getInventory().listPossibleGroups(Provisioner.ADMINISTRATOR);
    try (AdministratorSession session =
        new AdministratorSession(
            deployment.getClientBundle(Provisioner.ADMINISTRATOR), groups, line -> {})) {
      return session
          .callGroups(group -> new TransferOrder(TransferOrder.Step.END, 0, null))
          .values()
          .stream()
          .map(reply -> reply.result().summary().application())
          .collect(Collectors.toSet());
    }
  }
}
