package io.gridcast.replica.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.RosterEntry;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replayed request is revoked only by a roster change that precedes it in the log. */
class ReplayRevocationTest {
  private static final ClientId SENDER = ClientId.ofSubstation(0);
  private static final ClientId ADMINISTRATOR = new ClientId(Role.ADMINISTRATOR, 0);
  private static final RosterEntry REVOCATION = new RosterEntry(SENDER, 2, false);

  private final VerifiedMember member =
      new VerifiedMember(
          new StateMachine() {
            @Override
            public byte[] applyUpdate(Message message, Transaction transaction) {
              return message.payload();
            }

            @Override
            public byte[] answerQuery(Message message, StateReader state) {
              return (state.getEnrollment(SENDER) + "/" + state.getCredentialGeneration(SENDER))
                  .getBytes(StandardCharsets.US_ASCII);
            }
          });

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rosterUpdateKeepsEarlierRequests(boolean restoresCheckpoints) {
    commitUpdate("a");
    commitUpdate("b");
    member.commitRosterUpdate(ADMINISTRATOR, REVOCATION);
    commitUpdate("c");

    assertReplayOutcomes(restoresCheckpoints, "APPLIED", "a", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queuedRevocationRefusesOnlyLaterRequests(boolean restoresCheckpoints) {
    commitUpdate("a");
    member.commitRequest(ADMINISTRATOR, REVOCATION.toOperation(), createUpdate("b"));
    commitUpdate("c");

    assertReplayOutcomes(restoresCheckpoints, "a", "", "b", "REVOKED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queuedRevocationAppliesAlthoughALaterRosterUpdateCoversIt(boolean restoresCheckpoints) {
    commitUpdate("a");
    member.commitRequest(ADMINISTRATOR, REVOCATION.toOperation(), createUpdate("b"));
    commitUpdate("c");
    member.commitRosterUpdate(ADMINISTRATOR, REVOCATION);

    assertReplayOutcomes(restoresCheckpoints, "APPLIED", "a", "", "b", "REVOKED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newKeyRefusesOnlyLaterRequestsOfTheOldKey(boolean restoresCheckpoints) {
    commitUpdate("a");
    member.replaceKeys();
    commitUpdate("b");
    member.commitRequest(SENDER, 1, 2, createUpdate("c"));
    commitUpdate("d");

    assertReplayOutcomes(restoresCheckpoints, "a", "b", "REVOKED", "d");
  }

  @Test
  void rosterUpdateRefusesQueuedRequestsOutsideAReplay() {
    commitUpdate("a");
    member.decideAllRounds();
    commitUpdate("b");

    member.commitRosterUpdate(ADMINISTRATOR, REVOCATION);

    assertThat(member.listOutcomes()).containsExactly("a", "APPLIED", "REVOKED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayedCallReadsTheRosterAsOfItsOwnEntry(boolean restoresCheckpoints) {
    Operation query = new Operation(Operation.Kind.QUERY, new byte[1]);
    member.commitRequest(ADMINISTRATOR, query);
    commitUpdate("a");
    member.commitRequest(ADMINISTRATOR, query);
    member.commitRosterUpdate(ADMINISTRATOR, REVOCATION);
    member.commitRequest(ADMINISTRATOR, query);
    member.commitRequest(SENDER, 3, 1, query);

    assertReplayOutcomes(
        restoresCheckpoints,
        "APPLIED",
        "PROVISIONED/0",
        "a",
        "PROVISIONED/1",
        "REVOKED/2",
        "PROVISIONED/3");
  }

  private void assertReplayOutcomes(boolean restoresCheckpoints, String... expectedOutcomes) {
    if (restoresCheckpoints) {
      member.restoreFromCheckpoint();
    }
    member.commitView(0, GroupLimits.DEFAULT);
    while (member.getRound() != null) {
      if (restoresCheckpoints) {
        member.restoreFromCheckpoint();
      }
      member.commitRecord(member.computeResult());
    }
    assertThat(member.listOutcomes()).containsExactly(expectedOutcomes);
  }

  private void commitUpdate(String payload) {
    member.commitRequest(SENDER, createUpdate(payload));
  }

  private static Operation createUpdate(String payload) {
    return new Operation(Operation.Kind.UPDATE, payload.getBytes(StandardCharsets.US_ASCII));
  }
}
