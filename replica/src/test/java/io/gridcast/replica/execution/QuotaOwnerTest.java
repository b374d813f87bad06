package io.gridcast.replica.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.wormhole.api.Decoder;
import org.junit.jupiter.api.Test;

class QuotaOwnerTest {
  private static final ClientId OWNER = ClientId.ofSubstation(1);
  private static final ClientId CONSOLE = ClientId.ofConsole(0);
  private static final byte[] KEY = {1};

  private final ExecutorFixture fixture = new ExecutorFixture();

  @Test
  void chargesAndCreditsTheOwnerInsteadOfTheSender() {
    fixture.commitUpdate(
        OWNER, (message, transaction) -> transaction.put(new byte[] {2}, new byte[5000]));
    long initialBytes = readUsedBytes(OWNER);

    fixture.commitUpdate(
        CONSOLE,
        (message, transaction) -> {
          transaction.setQuotaOwner(OWNER);
          transaction.put(KEY, new byte[1000]);
        });
    assertThat(readUsedBytes(OWNER)).isGreaterThan(initialBytes + 1000);

    fixture.commitUpdate(
        CONSOLE,
        (message, transaction) -> {
          transaction.setQuotaOwner(OWNER);
          transaction.delete(KEY);
        });
    assertThat(readUsedBytes(OWNER)).isEqualTo(initialBytes);
    assertThat(readUsedBytes(CONSOLE)).isZero();
  }

  private long readUsedBytes(ClientId client) {
    fixture.executor.sealCheckpoint();
    byte[] usage = fixture.store.get(StateKeys.getUsageKey(client));
    return usage == null ? 0 : new Decoder(usage).getLong();
  }
}
