package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.TagSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SubstationMarkersTest {
  private static final ClientId SUBSTATION = ClientId.ofSubstation(4);
  private static final ClientId MARKER = SubstationMarkers.getReassignmentId(SUBSTATION);
  private static final ClientId CONSOLE = ClientId.ofConsole(0);
  private static final PointId POINT = PointId.ofNumber(1);
  private static final TagSet TAG = new TagSet(4, POINT, "crew", "");
  private static final GridQuery.ListTags QUERY =
      new GridQuery.ListTags(PointRange.ofSubstation(4));

  private final InMemoryGroup group = new InMemoryGroup();

  @Test
  void formerGroupRefusesAReassignedSubstationAsUnknown() {
    group.provisionedClients = Set.of(CONSOLE, MARKER);
    group.revokedClients.add(SUBSTATION);
    Command command = new Command(4, POINT, Command.Action.SELECT, Command.Type.SINGLE, 1);

    for (Runnable call :
        List.<Runnable>of(
            () -> group.applyUpdate(CONSOLE, TAG),
            () -> group.applyUpdate(CONSOLE, command),
            () -> group.answerQuery(CONSOLE, QUERY))) {
      assertThatThrownBy(call::run).hasMessageContaining("is not provisioned");
    }
  }

  @Test
  void revokedSubstationWithoutAMarkerCanBeTagged() {
    group.provisionedClients = Set.of(CONSOLE);
    group.revokedClients.add(SUBSTATION);
    assertAcceptsTag();
  }

  @Test
  void groupWithoutARosterHasNoMarker() {
    group.revokedClients.add(SUBSTATION);
    assertAcceptsTag();
  }

  @Test
  void substationThatWasAddedAgainCanBeTagged() {
    group.provisionedClients = Set.of(CONSOLE, MARKER, SUBSTATION);
    assertAcceptsTag();
  }

  private void assertAcceptsTag() {
    group.applyUpdate(CONSOLE, TAG);
    assertThat(group.answerQuery(CONSOLE, QUERY).entries()).hasSize(1);
  }
}
