package io.gridcast.host;

import io.gridcast.replica.process.ReplicaMain;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/**
 * A replica that also tries each operation in a request file of its data directory, and writes back
 * which succeeded. A line of the request is an operation and its argument.
 */
public final class ProbingReplicaMain {
  static final String REQUEST_FILE = "probe-request";
  static final String START_CGROUP_FILE = "start-cgroup";
  static final String PREDECESSOR_FILE = "predecessor-files";
  static final String RESULT_FILE = "probe-result";

  private ProbingReplicaMain() {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[List.of(arguments).indexOf("--directory") + 1]);
    Files.write(
        directory.resolve(START_CGROUP_FILE), Files.readAllBytes(Path.of("/proc/self/cgroup")));
    int previousIndex = List.of(arguments).indexOf("--previous-directory");
    if (previousIndex >= 0) {
      Files.write(
          directory.resolve(PREDECESSOR_FILE),
          describeFiles(Path.of(arguments[previousIndex + 1])));
    }
    Thread prober = new Thread(() -> serveRequests(directory));
    prober.setDaemon(true);
    prober.start();
    ReplicaMain.main(arguments);
  }

  private static List<String> describeFiles(Path directory) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path file : listFiles(directory, 1)) {
      lines.add(
          "uid="
              + Files.getAttribute(file, "unix:uid", LinkOption.NOFOLLOW_LINKS)
              + " readable="
              + Files.isReadable(file));
    }
    return lines;
  }

  private static void serveRequests(Path directory) {
    Path request = directory.resolve(REQUEST_FILE);
    try {
      while (true) {
        ChildProcesses.waitUntil(() -> Files.exists(request), Duration.ofHours(1));
        List<String> succeeded =
            Files.readAllLines(request).stream()
                .filter(line -> succeeds(() -> runOperation(line)))
                .toList();
        Files.delete(request);
        Files.move(
            Files.write(directory.resolve("probe-partial"), succeeded),
            directory.resolve(RESULT_FILE),
            StandardCopyOption.ATOMIC_MOVE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean succeeds(Callable<Boolean> operation) {
    try {
      return operation.call();
    } catch (Exception e) {
      return false;
    }
  }

  private static boolean runOperation(String line) throws IOException, InterruptedException {
    String argument = line.substring(line.indexOf(' ') + 1);
    switch (line.substring(0, line.indexOf(' '))) {
      case "read" -> Files.readAllBytes(Path.of(argument));
      case "list" -> listFiles(Path.of(argument), Integer.MAX_VALUE);
      case "create" -> Files.delete(Files.createFile(Path.of(argument)));
      case "connect" -> SocketChannel.open(UnixDomainSocketAddress.of(argument)).close();
      case "bind" -> bindPort(argument.split(" ", -1));
      case "send" -> sendDatagram(Integer.parseInt(argument));
      case "run" -> {
        return new ProcessBuilder("sh", "-c", argument).inheritIO().start().waitFor() == 0;
      }
      default -> throw new IllegalArgumentException("unknown operation in line=" + line);
    }
    return true;
  }

  /** The words are the address, the port, and the values of SO_REUSEADDR and SO_REUSEPORT. */
  private static void bindPort(String[] words) throws IOException {
    try (SocketChannel socket = SocketChannel.open()) {
      socket.setOption(StandardSocketOptions.SO_REUSEADDR, Boolean.parseBoolean(words[2]));
      socket.setOption(StandardSocketOptions.SO_REUSEPORT, Boolean.parseBoolean(words[3]));
      socket.bind(new InetSocketAddress(words[0], Integer.parseInt(words[1])));
    }
  }

  private static void sendDatagram(int port) throws IOException {
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.send(new DatagramPacket(new byte[100], 100, InetAddress.getLoopbackAddress(), port));
    }
  }

  private static List<Path> listFiles(Path directory, int maxDepth) throws IOException {
    try (Stream<Path> paths = Files.walk(directory, maxDepth)) {
      return paths.skip(1).sorted().toList();
    }
  }
}
