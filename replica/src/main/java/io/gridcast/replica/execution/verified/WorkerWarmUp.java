package io.gridcast.replica.execution.verified;

import io.gridcast.api.ClientId;
import io.gridcast.api.StateMachine;
import io.gridcast.base.Decoder;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.replica.execution.Call;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.MemoryStateStore;
import io.gridcast.replica.execution.Origin;
import java.util.Collections;
import java.util.Objects;

/** Loads and compiles a worker's own code on a state in memory, before any group waits for it. */
public final class WorkerWarmUp implements WorkerSession.Channel {
  private static final int RUN_COUNT = 100;
  private static final int CALLS_PER_RUN = 3;

  private final RowServer rowServer = new Executor(new MemoryStateStore(), null, 0).getRowServer();
  private WorkerMessages.Read lastRead = WorkerMessages.Read.NOTHING;

  private WorkerWarmUp() {}

  /** {@code update} is a substation's, and must reach none of the user's code. */
  public static void runCalls(StateMachine application, byte[] update) {
    WorkerSession session =
        new WorkerSession(application, () -> false, new WorkerWarmUp(), () -> 0);
    Call call =
        Call.createUnqueued(
            Call.Kind.UPDATE, new Origin(1, 1, 0, ClientId.ofSubstation(0)), update);
    byte[] run =
        new WorkerMessages.Run(
                WorkerMessages.Overlay.DISCARDED,
                true,
                GroupLimits.DEFAULT,
                Round.MAX_RESULT_BYTES,
                Collections.nCopies(CALLS_PER_RUN, call))
            .encode();
    for (int index = 0; index < RUN_COUNT; index++) {
      session.handleMessage(run);
    }
  }

  @Override
  public void send(byte[] message) {
    lastRead = Decoder.decode(message, WorkerMessages.Report::readFrom).read();
  }

  @Override
  public byte[] receive() {
    return Objects.requireNonNull(rowServer.answerRead(lastRead)).encode();
  }
}
