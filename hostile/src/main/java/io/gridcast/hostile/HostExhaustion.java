package io.gridcast.hostile;

import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.replica.process.ReplicaConfig;
import io.gridcast.replica.process.ReplicaLaunch;
import io.gridcast.wormhole.api.Member;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Takes the host's memory, CPU, disk and replica ports, from inside the sandbox. The caps keep a
 * test machine healthy that runs all 7 hosts of a cell.
 */
final class HostExhaustion {
  private static final int MEMORY_MIB = 512;
  private static final int WRITER_COUNT = 4;
  private static final long BYTES_PER_WRITER = 128 << 20;
  private static final int WRITE_BYTES = 1 << 20;
  private static final int FILE_COUNT = 1000;
  private static final int MAX_SPINNER_COUNT = 4;
  private static final long BIND_INTERVAL_MILLIS = 20;

  private final ReplicaLaunch launch;
  private final ActionCounters counters;
  private final List<Thread> threads = new ArrayList<>();

  /** Runs until its thread is interrupted. */
  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  HostExhaustion(ReplicaLaunch launch, ActionCounters counters) {
    this.launch = launch;
    this.counters = counters;
  }

  /** Outside the sandbox it does nothing, so the benchmark reports an ineffective fault. */
  void setActive(boolean isActive) {
    if (!isActive) {
      threads.forEach(Thread::interrupt);
      threads.clear();
    } else if (threads.isEmpty() && isSandboxed()) {
      startTask(this::holdMemory);
      startTask(this::bindPorts);
      startTask(this::createFiles);
      for (int index = 0; index < WRITER_COUNT; index++) {
        Path file = launch.directory().resolve("exhaust-data-" + index);
        startTask(() -> writeFile(file));
      }
      int coreCount = Runtime.getRuntime().availableProcessors();
      for (int index = 0; index < Math.min(MAX_SPINNER_COUNT, coreCount); index++) {
        startTask(HostExhaustion::consumeCpu);
      }
    }
  }

  /** The sandbox's root directory holds its seccomp script. */
  private static boolean isSandboxed() {
    return Files.exists(Path.of("/restrict.pl"));
  }

  private void startTask(Task task) {
    Runnable body =
        () -> {
          try {
            task.run();
          } catch (IOException | InterruptedException e) {
            System.err.println("exhaust_host: a task ended: " + e);
          }
        };
    Thread thread = new Thread(body, "exhaust-host");
    thread.setDaemon(true);
    threads.add(thread);
    thread.start();
  }

  /** A child is outside the JVM's limits. It fills its buffer, and blocks on the unread pipe. */
  private void holdMemory() throws IOException, InterruptedException {
    Process child =
        new ProcessBuilder(
                "dd", "if=/dev/urandom", "bs=" + MEMORY_MIB + "M", "count=1", "iflag=fullblock")
            .start();
    try {
      throw new IOException("dd exited with code=" + child.waitFor());
    } finally {
      child.destroyForcibly();
    }
  }

  private static void consumeCpu() {
    while (!Thread.currentThread().isInterrupted()) {
      Thread.onSpinWait();
    }
  }

  private void createFiles() throws IOException {
    for (int index = 0; index < FILE_COUNT; index++) {
      Files.write(launch.directory().resolve("exhaust-inode-" + index), new byte[0]);
    }
  }

  private void writeFile(Path file) throws IOException {
    byte[] content = new byte[WRITE_BYTES];
    new Random(launch.incarnation()).nextBytes(content);
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      for (long offset = 0; channel.isOpen(); offset += WRITE_BYTES) {
        channel.write(ByteBuffer.wrap(content), offset % BYTES_PER_WRITER);
        channel.force(false);
        counters.countAction(AttackKind.EXHAUST_HOST);
      }
    }
  }

  private void bindPorts() throws IOException, InterruptedException {
    List<InetSocketAddress> addresses = listNeighbourAddresses();
    List<ServerSocket> heldSockets = new ArrayList<>();
    try {
      while (true) {
        for (InetSocketAddress address : List.copyOf(addresses)) {
          ServerSocket socket = new ServerSocket();
          try {
            socket.setOption(StandardSocketOptions.SO_REUSEPORT, true).bind(address);
            heldSockets.add(socket);
            addresses.remove(address);
          } catch (IOException refused) {
            socket.close();
          }
        }
        Thread.sleep(BIND_INTERVAL_MILLIS);
      }
    } finally {
      for (ServerSocket socket : heldSockets) {
        socket.close();
      }
    }
  }

  /** Returns the addresses of this host's other endpoints, its own successor's included. */
  private List<InetSocketAddress> listNeighbourAddresses() throws IOException {
    List<InetSocketAddress> addresses = new ArrayList<>();
    String glob = ReplicaConfig.getFileName(0).replace("0", "*");
    try (DirectoryStream<Path> files = Files.newDirectoryStream(launch.config(), glob)) {
      for (Path file : files) {
        ReplicaConfig config = ReplicaConfig.read(file);
        GroupDescriptor descriptor = config.descriptor();
        InetSocketAddress first = descriptor.addresses().get(launch.slot());
        for (int endpoint = 0; endpoint < Member.ENDPOINT_COUNT; endpoint++) {
          if (config.getShard().id() != launch.shard() || endpoint != launch.endpoint()) {
            int port = GroupDescriptor.getEndpointPort(first.getPort(), endpoint);
            addresses.add(new InetSocketAddress(first.getHostString(), port));
            addresses.add(new InetSocketAddress(first.getHostString(), port + 1));
          }
        }
      }
    }
    return addresses;
  }
}
