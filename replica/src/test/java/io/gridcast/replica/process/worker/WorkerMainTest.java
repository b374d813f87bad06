package io.gridcast.replica.process.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.protocol.crypto.CryptoProvider;
import io.gridcast.worker.instrument.Jars;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.security.Security;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class WorkerMainTest {
  @TempDir Path directory;

  /** Prints its environment, and never reads the pipe from which it would learn of an exit. */
  public static final class HangingApplication implements StateMachine {
    public HangingApplication() throws IOException, InterruptedException {
      System.out.printf(
          "environment: %s %s %s %s %s%n",
          System.getProperty("site"),
          System.getProperty("jdk.xml.maxElementDepth"),
          Security.getProviders()[0].getName(),
          Runtime.getRuntime().maxMemory() <= 256 << 20,
          System.in.read());
      Thread.sleep(Long.MAX_VALUE);
    }

    @Override
    public byte[] applyUpdate(Message message, Transaction transaction) {
      return message.payload();
    }

    @Override
    public byte[] answerQuery(Message message, StateReader state) {
      return message.payload();
    }
  }

  /** Takes the place of a replica. */
  static final class ParentMain {
    public static void main(String[] arguments) throws IOException {
      WorkerProcess.startProcess(WorkerCommand.createBuilder(Path.of(arguments[0])))
          .waitUntilLoaded();
    }
  }

  @Test
  void hasTheReplicasEnvironmentAndDiesWithIt() throws Exception {
    CryptoProvider.install();
    Process parent =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseParallelGC",
                "-Xmx2g",
                "-Dsite=a 'b' $c",
                "-D" + WorkerPool.HEAP_MIB_PROPERTY + "=256",
                "-cp",
                System.getProperty("java.class.path"),
                ParentMain.class.getName(),
                writeJar(HangingApplication.class.getName()).toString())
            .redirectErrorStream(true)
            .start();
    try (BufferedReader log = parent.inputReader(UTF_8)) {
      assertThat(log.lines().filter(line -> line.contains("environment:")).findFirst())
          .contains(
              "worker: environment: a 'b' $c 1000 "
                  + Security.getProviders()[0].getName()
                  + " true -1");
      ProcessHandle worker = parent.children().findFirst().orElseThrow();

      parent.destroyForcibly();

      while (worker.info().command().isPresent()) { // A zombie has no command.
        Thread.sleep(10);
      }
    } finally {
      parent.destroyForcibly();
    }
  }

  @Test
  void namesTheCauseOfAFailedLoad() throws IOException {
    WorkerProcess process =
        WorkerProcess.startProcess(WorkerCommand.createBuilder(writeJar("example.Missing")));

    assertThatThrownBy(process::waitUntilLoaded)
        .hasMessageContainingAll("a.jar", "example.Missing");
  }

  @Test
  void omitsOptionsThatNameAPortOrAnOutputFile() {
    List<String> options =
        List.of(
            "-agentlib:jdwp=transport=dt_socket,server=y",
            "-Dcom.sun.management.jmxremote.port=1",
            "-Xlog:gc:file=gc.log",
            "-XX:StartFlightRecording=filename=a.jfr",
            "-Xbatch",
            "-XX:+AOTCompileEagerly",
            "-XX:CompilerThreadPriority=0",
            "-XX:ArchiveClassesAtExit=a",
            "-XX:AOTCacheOutput=a");

    assertThat(WorkerCommand.selectOptions(options)).doesNotContainAnyElementsOf(options);
  }

  private Path writeJar(String className) throws IOException {
    Path jar = directory.resolve("a.jar");
    Jars.writeEntries(
        Map.of("META-INF/services/" + StateMachine.class.getName(), className.getBytes(UTF_8)),
        jar);
    return jar;
  }
}
