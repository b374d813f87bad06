package io.gridcast.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A partly applied request has the status APPLIED, so its outcomes name why the rest failed. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PartlyAppliedRequestTest extends LoopbackFixture {
  @Test
  void failsExpiredMessageWithExpiredException() {
    assertFailureType(Outcome.EXPIRED_REASON, ExpiredException.class);
  }

  @Test
  void failsRevokedMessageWithRevokedException() {
    assertFailureType(Outcome.REVOKED_REASON, RevokedException.class);
  }

  private void assertFailureType(String reason, Class<? extends GridcastException> expectedType) {
    runInGroup(() -> group.nextRejectionReasons.put(Operation.Kind.UPDATE, reason));

    assertThatThrownBy(runtime.connect(bundle, 0).update(new byte[] {1})::join)
        .hasCauseExactlyInstanceOf(expectedType);
  }
}
