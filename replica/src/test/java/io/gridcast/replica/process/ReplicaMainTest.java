package io.gridcast.replica.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.replica.process.training.LoopbackAddresses;
import io.gridcast.replica.process.training.TrainingRun;
import io.gridcast.wormhole.api.ImageManifest;
import io.gridcast.wormhole.api.IncarnationKey;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.WormholeCall;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReplicaMainTest {
  @TempDir Path directory;
  private final List<String> jvmFlags = new ArrayList<>();
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void stopProcesses() {
    processes.forEach(Process::destroyForcibly);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ordersRequestsAndAdmitsJoinerOnRealSockets(boolean isLongRun) throws Exception {
    jvmFlags.add("-D" + TrainingRun.LONG_RUN_PROPERTY + "=" + isLongRun);
    Process process =
        startJava(TrainingRun.class, directory.toString(), directory.toString(), "00");

    assertThat(readOutput(process)).isEmpty();
    assertThat(process.waitFor()).isZero();
  }

  @Test
  void sendsHelloAndExitsWithOneLineWhenTheWormholeCloses() throws Exception {
    Path socketPath = directory.resolve("wormhole.sock");
    Process process;
    try (ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      server.bind(UnixDomainSocketAddress.of(socketPath));
      process = startReplica(socketPath);
      try (SocketChannel socket = server.accept()) {
        IncarnationKey key = IncarnationKey.generateKey();
        socket.write(ByteBuffer.wrap(key.encode()));
        byte[] frame = Channels.newInputStream(socket).readNBytes(WormholeCall.FRAME_BYTES);
        assertThat(WormholeCall.readFrom(new Decoder(frame)))
            .isInstanceOfSatisfying(
                WormholeCall.Hello.class,
                hello -> assertThat(hello.key()).isEqualTo(key.publicKey()));
      }
    }

    assertThat(readOutput(process))
        .singleElement()
        .asString()
        .startsWith("replica: wormhole socket: ");
    assertThat(process.waitFor()).isEqualTo(1);
  }

  @Test
  void busyReplicaLowersThePriorityOfC2Alone() throws Exception {
    jvmFlags.addAll(JvmProfile.getSizingFlags(1000));
    Path socketPath = directory.resolve("wormhole.sock");
    try (ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      server.bind(UnixDomainSocketAddress.of(socketPath));
      Process process = startReplica(socketPath);
      try (SocketChannel socket = server.accept()) {
        socket.write(ByteBuffer.wrap(IncarnationKey.generateKey().encode()));
        Channels.newInputStream(socket).readNBytes(WormholeCall.FRAME_BYTES);

        Map<String, Integer> niceValues = readNiceValues(process);
        assertThat(niceValues.get("C2 CompilerThre")).isEqualTo(19);
        assertThat(niceValues.get("C1 CompilerThre")).isEqualTo(niceValues.get("ordering"));
      }
    }
  }

  @Test
  void namesTheSocketThatDoesNotExist() throws Exception {
    Process process = startReplica(directory.resolve("absent.sock"));

    assertThat(readOutput(process))
        .singleElement()
        .asString()
        .contains("cannot connect", "absent.sock");
    assertThat(process.waitFor()).isEqualTo(1);
  }

  /** Returns them by the name of the thread. */
  private static Map<String, Integer> readNiceValues(Process process) throws IOException {
    Map<String, Integer> niceValues = new HashMap<>();
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc", Long.toString(process.pid()), "task"))) {
      for (Path thread : threads) {
        try {
          String[] parts = Files.readString(thread.resolve("stat")).split("[()]", -1);
          niceValues.put(parts[1], Integer.valueOf(parts[parts.length - 1].split(" ", -1)[17]));
        } catch (IOException e) {
          // The thread has ended.
        }
      }
    }
    return niceValues;
  }

  private Process startReplica(Path socketPath) throws IOException {
    GroupDescriptor descriptor =
        new GroupDescriptor(
            0,
            LoopbackAddresses.findFreePairs(Thresholds.SLOT_COUNT),
            Collections.nCopies(Thresholds.SLOT_COUNT, VerificationKey.NONE),
            VerificationKey.NONE);
    new ReplicaConfig(
            descriptor,
            Placement.issueForOneShard(Identity.generate(), descriptor.addresses(), List.of(0)),
            1,
            1,
            GroupLimits.DEFAULT)
        .write(directory.resolve(ReplicaConfig.getFileName(0)));
    String path = directory.toString();
    return startJava(
        ReplicaMain.class,
        "--config",
        path,
        "--shard",
        "0",
        "--endpoint",
        "0",
        "--slot",
        "0",
        "--incarnation",
        "1",
        "--socket",
        socketPath.toString(),
        "--directory",
        path,
        "--image",
        path);
  }

  private Process startJava(Class<?> mainClass, String... arguments) throws IOException {
    new ImageManifest(Limits.STATE_VERSION, List.of(Digest.ZERO)).write(directory);
    Path applicationJar = ImageManifest.getApplicationJar(directory, Digest.ZERO);
    Files.createDirectories(applicationJar.getParent());
    ApplicationLoaderTest.writeServiceJar(
        applicationJar, ApplicationLoaderTest.EchoApplication.class.getName());
    List<String> command =
        new ArrayList<>(
            List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
    command.addAll(
        JvmProfile.getUncachedReplicaArguments(
            directory.toString(), System.getProperty("java.class.path")));
    command.addAll(jvmFlags);
    command.add(mainClass.getName());
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    processes.add(process);
    return process;
  }

  /** Returns the output lines, without the notice of a platform that lacks the native provider. */
  private static List<String> readOutput(Process process) {
    return process
        .inputReader(StandardCharsets.UTF_8)
        .lines()
        .filter(line -> !line.contains("slower cryptography"))
        .toList();
  }
}
