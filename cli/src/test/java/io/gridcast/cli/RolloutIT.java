package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.api.StateMachine;
import io.gridcast.base.Digest;
import io.gridcast.cli.Installation.Outcome;
import io.gridcast.cli.Installation.Run;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.worker.instrument.Jars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes the application of a {@code gridcast dev} cell through the installed command. */
class RolloutIT {
  /**
   * Version N accepts the message types up to N, and logs each message with its own version. Type
   * -1 loops and type -2 recurses, both without end.
   */
  private static final String SOURCE =
      """
      import io.gridcast.api.*;

      public class Log implements StateMachine {
        static final int VERSION = %s;

        public Log() {
          if (VERSION == 0) throw new IllegalStateException("faulty constructor");
        }

        public byte[] applyUpdate(Message message, Transaction transaction) {
          if (message.payload()[0] > VERSION) throw new RejectedMessageException("unknown type");
          while (message.payload()[0] == -1) {}
          if (message.payload()[0] == -2) applyUpdate(message, transaction);
          byte[] log = answerQuery(message, transaction);
          log = java.util.Arrays.copyOf(log, log.length + 1);
          log[log.length - 1] = VERSION;
          transaction.put(new byte[1], log);
          return log;
        }

        public byte[] answerQuery(Message message, StateReader state) {
          byte[] log = state.get(new byte[1]);
          return log == null ? new byte[0] : log;
        }
      }
      """;

  @TempDir Path scratch;
  private Installation gridcast;
  private Path directory;

  @Test
  @SuppressWarnings("try") // Each run is only kept alive.
  void keepsEveryAcknowledgedWriteThroughRolloutAndReopening() throws Exception {
    gridcast = Installation.unpack(scratch);
    directory = scratch.resolve("cell");
    Path firstJar = buildApplication(1);
    try (Run dev = startDev(firstJar)) {
      Digest firstImage = Deployment.openHostBundles(directory).get(0).image();
      assertThat(sendUpdate(1)).containsExactly(1);
      // Successors replay these two until the next checkpoint.
      assertThatThrownBy(() -> sendUpdate(-1)).hasMessageContaining("budget of steps");
      assertThatThrownBy(() -> sendUpdate(-2)).hasMessageContaining("budget of callDepth");
      Outcome refusal = pinImage(buildImage(0));
      assertThat(refusal.exitCode()).isEqualTo(2);
      assertThat(refusal.errors()).hasLineCount(1).contains("does not start");
      Outcome acceptance = pinImage(buildImage(2));
      assertThat(acceptance.exitCode()).as(acceptance.errors()).isZero();
      rebuildSlots(0, 1, 2);
      assertThatThrownBy(() -> sendUpdate(2)).hasMessageContaining("unknown type");
      rebuildSlots(3, 4, 5);
      assertThat(sendUpdate(1)).containsExactly(1, 1);
      rebuildSlots(6);
      assertThat(pinImage(firstImage).errors()).contains("lacks an application version");
      assertThat(sendUpdate(2)).containsExactly(1, 1, 2);
    }
    try (Run dev = startDev(firstJar)) {
      assertThat(sendUpdate(1)).containsExactly(1, 1, 2, 1);
    }
  }

  private Run startDev(Path jar) throws Exception {
    return gridcast
        .startCommand("dev", "--dir", directory, "--rebuild-interval", 0, "--application", jar)
        .waitUntilReady();
  }

  private String buildImage(int version) throws Exception {
    return gridcast.getOutput(
        "image", "build", "--dir", directory, "--application", buildApplication(version));
  }

  private Outcome pinImage(Object image) throws Exception {
    return gridcast.runCommand("image", "pin", "--dir", directory, image);
  }

  private void rebuildSlots(int... slots) throws Exception {
    for (int slot : slots) {
      gridcast.getOutput("rebuild", "--dir", directory, "--group", 0, "--slot", slot);
    }
  }

  private byte[] sendUpdate(int type) throws Exception {
    ClientBundle bundle = Deployment.openClientBundle(directory, ClientId.ofSubstation(0));
    try (ClientRuntime runtime = ClientRuntime.start()) {
      return runtime.connect(bundle, 0).update(new byte[] {(byte) type}).get().value();
    }
  }

  private Path buildApplication(int version) throws IOException {
    Path classes = scratch.resolve("classes-" + version);
    Path services = Files.createDirectories(classes.resolve("META-INF/services"));
    Files.writeString(services.resolve(StateMachine.class.getName()), "Log");
    Path source =
        Files.writeString(
            scratch.resolve("Log.java"), SOURCE.replace("%s", Integer.toString(version)));
    runTool("javac", "-cp", Jars.locateClass(StateMachine.class.getName()), "-d", classes, source);
    Path jar = scratch.resolve("log-" + version + ".jar");
    runTool("jar", "cf", jar, "-C", classes, ".");
    return jar;
  }

  private static void runTool(String name, Object... arguments) {
    String[] words = Arrays.stream(arguments).map(Object::toString).toArray(String[]::new);
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, words))
        .isZero();
  }
}
