package io.gridcast.wormhole.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminServerTest {
  @Test
  void sleepsWhileDescriptorsAreExhaustedAndThenAnswers(@TempDir Path directory)
      throws IOException {
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "ulimit -n 128 && exec \"$@\"", "sh"));
    command.addAll(ProcessCell.getJavaCommand(ExhaustedServerMain.class));
    // The compiler briefly opens the control group's files, which would leave a descriptor free.
    command.addAll(command.indexOf("-cp"), List.of("-XX:-UseContainerSupport", "-Xint"));
    command.add(directory.resolve("admin/socket").toString());

    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(process.inputReader(StandardCharsets.UTF_8).lines())
        .containsExactly("TIMED_WAITING", "the handler ran");
  }

  /** Prints the server thread's state without free descriptors, and then an answer. */
  static final class ExhaustedServerMain {
    private ExhaustedServerMain() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      Path socket = Path.of(arguments[0]);
      Thread thread =
          EventLoop.createThread(
              "admin",
              new AdminServer(
                  socket,
                  request -> {
                    throw new RefusedException("the handler ran");
                  }));
      SocketChannel pendingConnection = SocketChannel.open(UnixDomainSocketAddress.of(socket));
      List<FileInputStream> files = openAllDescriptors();
      thread.start();
      Thread.State state = thread.getState();
      for (int count = 0; count < 2000 && state != Thread.State.TIMED_WAITING; count++) {
        Thread.sleep(10);
        state = thread.getState();
      }
      System.out.println(state);
      for (FileInputStream file : files) {
        file.close();
      }
      pendingConnection.close();
      try {
        new AdminClient(socket, Duration.ofMinutes(1)).getStatus();
      } catch (RefusedException e) {
        System.out.println(e.getMessage());
      }
    }

    private static List<FileInputStream> openAllDescriptors() {
      List<FileInputStream> files = new ArrayList<>();
      try {
        while (true) {
          files.add(new FileInputStream("/dev/null"));
        }
      } catch (FileNotFoundException e) {
        return files;
      }
    }
  }
}
