package io.gridcast.provisioning.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.provisioning.bundle.Provisioner;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Group 1 of the backup has revoked substations 4 and 6, which have never sent a message. */
class RestoredSubstationsTest {
  private final GridGroup group = new GridGroup(/* startMicros= */ 0);

  @BeforeEach
  void revokeSubstations() {
    for (int substation : List.of(4, 6)) {
      group.commitOperation(
          Provisioner.ADMINISTRATOR,
          new RosterEntry(ClientId.ofSubstation(substation), 2, false).toOperation());
    }
  }

  @Test
  void needsNoAssignmentOfARevokedSubstationWithoutData() throws IOException {
    readSnapshot().checkGroups();
  }

  @Test
  void needsTheAssignmentOfARevokedSubstationWithATag() {
    group.setTag(4);

    assertThatThrownBy(readSnapshot()::checkGroups)
        .hasMessageEndingWith("each of: --substation 4 --groups 1");
  }

  private RestoredSubstations readSnapshot() {
    RestoredSubstations substations = new RestoredSubstations(2, List.of());
    substations.addSnapshot(GridGroup.GROUP, group.getRows());
    return substations;
  }
}
