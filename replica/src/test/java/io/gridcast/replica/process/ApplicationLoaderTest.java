package io.gridcast.replica.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.worker.ApplicationLoader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApplicationLoaderTest {
  @TempDir Path image;

  public static class EchoApplication implements StateMachine {
    @Override
    public byte[] applyUpdate(Message message, Transaction transaction) {
      transaction.put(new byte[1], message.payload());
      return message.payload();
    }

    @Override
    public byte[] answerQuery(Message message, StateReader state) {
      return message.payload();
    }

    @Override
    public boolean mayFollowGroup(ClientId client) {
      return client.index() == 7 || StateMachine.super.mayFollowGroup(client);
    }
  }

  public static final class OtherApplication extends EchoApplication {}

  static void writeServiceJar(Path jar, String... classNames) throws IOException {
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(jar))) {
      output.putNextEntry(new ZipEntry("META-INF/services/" + StateMachine.class.getName()));
      output.write(String.join("\n", classNames).getBytes(StandardCharsets.UTF_8));
    }
  }

  @Test
  void loadsTheOnlyApplicationOfTheJar() throws IOException {
    writeServiceJar(image.resolve("a.jar"), EchoApplication.class.getName());

    StateMachine application = ApplicationLoader.load(image.resolve("a.jar"));

    assertThat(application.mayFollowGroup(ClientId.ofSubstation(7))).isTrue();
    assertThat(application.mayFollowGroup(ClientId.ofSubstation(8))).isFalse();
  }

  @Test
  void refusesJarWithTwoApplications() throws IOException {
    writeServiceJar(
        image.resolve("a.jar"), EchoApplication.class.getName(), OtherApplication.class.getName());

    assertThatThrownBy(() -> ApplicationLoader.load(image.resolve("a.jar")))
        .hasMessageContaining("must register one StateMachine");
  }

  @Test
  void namesTheJarThatIsMissingOrBroken() throws IOException {
    writeServiceJar(image.resolve("broken.jar"), "example.Missing");

    assertThatThrownBy(() -> ApplicationLoader.load(image.resolve("absent.jar")))
        .hasMessageEndingWith("absent.jar is not a file");
    assertThatThrownBy(() -> ApplicationLoader.load(image.resolve("broken.jar")))
        .hasMessageContainingAll("broken.jar", "example.Missing");
  }
}
