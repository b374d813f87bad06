package io.gridcast.replica.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.StateMachine;
import io.gridcast.base.Digest;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.replica.process.ApplicationLoaderTest.EchoApplication;
import io.gridcast.replica.process.worker.WorkerPool;
import io.gridcast.worker.ExecutionMode;
import io.gridcast.worker.instrument.Jars;
import io.gridcast.wormhole.api.ImageManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImageApplicationsTest {
  private static final Digest DIRECT = new Digest(1, 0, 0, 0);
  private static final Digest FAULTY = new Digest(2, 0, 0, 0);

  @TempDir Path image;
  private final EventLoop loop = EventLoop.start("ordering");

  @AfterEach
  void stopLoop() {
    loop.close();
  }

  @Test
  void loadsOnlyADirectVersionInTheReplica() throws IOException {
    ImageApplications applications = openImage(DIRECT, FAULTY);

    assertThat(applications.findDirectApplication(0, DIRECT)).isInstanceOf(EchoApplication.class);
    assertThat(applications.findDirectApplication(0, FAULTY)).isNull();
    assertThatThrownBy(() -> applications.findDirectApplication(0, Digest.ZERO))
        .hasMessageEndingWith("lacks the application version=" + Digest.ZERO);
  }

  @Test
  void failsAtTheStartIfTheVersionToActivateCannotLoad() {
    assertThatThrownBy(() -> openImage(FAULTY, DIRECT)).hasMessageContaining("example.Missing");
  }

  private ImageApplications openImage(Digest... versions) throws IOException {
    Files.createDirectories(image.resolve("applications"));
    Jars.writeEntries(
        Map.of(
            "META-INF/services/" + StateMachine.class.getName(),
            EchoApplication.class.getName().getBytes(UTF_8),
            ExecutionMode.DIRECT_ENTRY,
            new byte[0]),
        ImageManifest.getApplicationJar(image, DIRECT));
    ApplicationLoaderTest.writeServiceJar(
        ImageManifest.getApplicationJar(image, FAULTY), "example.Missing");
    new ImageManifest(1, List.of(versions)).write(image);
    return new ImageApplications(
        image, new WorkerPool(loop.createHandle(), 1, (location, group) -> {}));
  }
}
