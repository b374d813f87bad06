package io.gridcast.replica.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ReadOnlyAdministratorTest {
  private static final byte[] SIGNATURE = new byte[Signer.SIGNATURE_BYTES];

  private final ExecutorFixture fixture = new ExecutorFixture();

  /** Sequence 0 is that of the authority's updates, which need no session. */
  @ParameterizedTest
  @CsvSource({"true, 0", "true, 1", "false, 0", "false, 1"})
  void revokesNoClient(boolean isReadOnly, long sequence) {
    ClientId victim = ClientId.ofConsole(0);

    fixture.commitRequests(
        createRequests(isReadOnly, sequence, new RosterEntry(victim, 5, false).toOperation()));

    assertThat(fixture.executor.getSessions().getRoster().findEntry(victim) == null)
        .isEqualTo(isReadOnly);
  }

  @ParameterizedTest
  @EnumSource(TransferOrder.Step.class)
  void sendsOnlyTheOrdersOfAnExport(TransferOrder.Step step) {
    fixture
        .executor
        .getOwnership()
        .followAssignment(new GroupAssignment(0, 2, 0, 1, GroupAssignment.Phase.COPYING), 0, 0, 0);
    Operation order =
        new Operation(Operation.Kind.TRANSFER, new TransferOrder(step, 1, null, 2).encode());

    boolean isRefused =
        new String(
                fixture
                    .commitRequests(createRequests(true, 1, order))
                    .get(0)
                    .outcomes()
                    .get(0)
                    .value(),
                StandardCharsets.UTF_8)
            .contains("read-only");

    assertThat(isRefused)
        .isEqualTo(step != TransferOrder.Step.EXPORT && step != TransferOrder.Step.END);
    assertThat(fixture.executor.getOwnership().isServing()).isTrue();
  }

  private static List<SignedRequest> createRequests(
      boolean isReadOnly, long sequence, Operation operation) {
    ClientId client = new ClientId(Role.ADMINISTRATOR, 1);
    Credential issued =
        new Credential(0, client, 1, VerificationKey.NONE, SIGNATURE, isReadOnly, 0);
    Credential credential = Decoder.decode(issued.encode(), Credential::readFrom);
    Request request =
        new Request(
            credential, sequence, sequence, Transaction.NO_EXPIRY, 0, false, List.of(operation));
    byte[] body = request.encode();
    return List.of(new SignedRequest(request, body, Digest.compute(body), SIGNATURE));
  }
}
