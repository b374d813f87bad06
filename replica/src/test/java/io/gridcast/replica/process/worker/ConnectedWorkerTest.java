package io.gridcast.replica.process.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.replica.execution.verified.Worker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shell scripts take the place of the worker's JVM. */
@Timeout(60)
class ConnectedWorkerTest implements Worker.Listener {
  private static final String PREAMBLE = "exec 3<&0 4>&1; printf ..; head -c 1 >/dev/null; ";

  private final EventLoop loop = EventLoop.start("ordering");
  private final BlockingQueue<byte[]> messages = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> aborts = new LinkedBlockingQueue<>();
  private final CompletableFuture<String> exitCause = new CompletableFuture<>();
  private WorkerProcess process;

  @Override
  public byte @Nullable [] onMessage(byte[] message) {
    messages.add(message);
    return null;
  }

  @Override
  public void onExit(String cause) {
    exitCause.complete(cause);
  }

  @AfterEach
  void stopLoop() {
    process.killProcess();
    loop.close();
    loop.getTermination().join();
  }

  @Test
  void carriesMessagesOfEverySizeInOrder() throws Exception {
    Worker worker = startScript(PREAMBLE + "exec cat");
    List<byte[]> sent = new ArrayList<>();
    for (int length : List.of(0, 1, 65_531, 65_532, Worker.MAX_MESSAGE_BYTES, 3)) {
      byte[] message = new byte[length];
      new Random(length).nextBytes(message);
      sent.add(message);
      loop.execute(() -> worker.send(message));
    }

    for (byte[] expected : sent) {
      assertThat(Arrays.mismatch(messages.take(), expected)).isEqualTo(-1);
    }
  }

  @Test
  void deliversTheLastMessageBeforeTheCauseOfTheExit() throws Exception {
    Worker worker = startScript(PREAMBLE + "head -c 9; exit " + WorkerMain.EXIT_OUT_OF_MEMORY);
    loop.execute(() -> worker.send("last".getBytes(UTF_8)));

    assertThat(exitCause.get()).isEqualTo("memory");
    assertThat(messages).containsExactly("last".getBytes(UTF_8));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "text and no frame",
        "\\0\\177\\377\\377\\377",
        "\\0\\377\\377\\377\\377",
        "\\1\\0\\0\\0\\73"
      })
  void killsAWorkerThatSendsAMalformedHeader(String bytes) throws Exception {
    startScript(PREAMBLE + "printf '" + bytes + "'; exec sleep 100");

    assertThat(exitCause.get()).isEqualTo("exit");
    assertThat(messages).isEmpty();
    assertThat(aborts).isEmpty();
  }

  @Test
  void reportsOneAbortOfAWorker() throws Exception {
    startScript(PREAMBLE + "printf '\\1\\0\\0\\0\\1a\\1\\0\\0\\0\\1b\\0\\0\\0\\0\\0'; exec cat");

    assertThat(messages.take()).isEmpty();
    assertThat(aborts).containsExactly("a");
  }

  @Test
  void killsAWorkerThatDoesNotReadInsteadOfBlocking() throws Exception {
    Worker worker = startScript(PREAMBLE + "exec sleep 100");
    byte[] message = new byte[Worker.MAX_MESSAGE_BYTES];
    for (int count = 0; count < 6; count++) {
      loop.execute(() -> worker.send(message));
    }

    assertThat(exitCause.get()).isEqualTo("exit");
  }

  @Test
  void reportsAFailedLoad() throws Exception {
    startScript("exit 1");

    assertThat(exitCause.get()).isEqualTo("load");
  }

  @Test
  void killsALoadingWorkerWhenClosed() throws Exception {
    Worker worker = startScript("exec sleep 100");
    CompletableFuture<String> processExit = new CompletableFuture<>();
    process.addExitListener(processExit::complete);

    loop.execute(worker::close);

    assertThat(processExit.thenApplyAsync(cause -> exitCause.isDone(), loop).get()).isFalse();
  }

  private Worker startScript(String script) {
    process = WorkerProcess.startProcess(new ProcessBuilder("sh", "-c", script));
    return CompletableFuture.supplyAsync(
            () -> new ConnectedWorker(process, loop.createHandle(), this, aborts::add), loop)
        .join();
  }
}
