package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemberPingTest {
  private final CoreFixture fixture = CoreFixture.createConnected();
  private final List<Boolean> answers = new ArrayList<>();

  @Test
  void fourMembersAnswerEachPingWithoutACommit() {
    silenceMembers(3);

    for (int count = 1; count <= 20; count++) {
      fixture.core.pingMembers(answers::add);
      fixture.runFor(SECOND + 100 * MILLI);
      assertThat(answers).hasSize(count).containsOnly(true);
    }

    assertThat(fixture.group.logIndex).isZero();
  }

  @Test
  void threeMembersAreNoAnswerEvenAfterTheOthersReconnect() {
    silenceMembers(4);

    fixture.core.pingMembers(answers::add);
    fixture.runFor(30 * SECOND);

    assertThat(answers).isEmpty();
  }

  @Test
  void membersWithoutCertificatesAreNoAnswerUntilTheyHaveThem() {
    fixture.runFor(SECOND);
    fixture.group.isSigning = false;

    fixture.core.pingMembers(answers::add);
    fixture.runFor(20 * SECOND);
    assertThat(answers).isEmpty();

    fixture.group.isSigning = true;
    fixture.runFor(10 * SECOND);
    assertThat(answers).containsExactly(true);
  }

  @Test
  void closingFailsThePing() {
    fixture.core.pingMembers(answers::add);

    fixture.core.close();
    fixture.runFor(MILLI);

    assertThat(answers).containsExactly(false);
  }

  private void silenceMembers(int count) {
    fixture.runFor(SECOND);
    for (int slot = 0; slot < count; slot++) {
      fixture.getReplica(slot).becomeSilent();
    }
  }
}
