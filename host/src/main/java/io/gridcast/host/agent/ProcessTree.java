package io.gridcast.host.agent;

import io.gridcast.base.BootClock;
import io.gridcast.base.TokenBucket;
import io.gridcast.wormhole.process.BoundedFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringTokenizer;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** One incarnation's process and its descendants. */
public final class ProcessTree {
  private static final long EXIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int OUTPUT_BYTES_PER_SECOND = 256 << 10;

  /** Ends the walk of a tree that keeps growing. A sandbox dies with its first two processes. */
  private static final int MAX_LISTED_COUNT = 1024;

  private final long incarnation;
  private final Process root;
  private final List<ProcessHandle> killed = new CopyOnWriteArrayList<>();

  ProcessTree(long incarnation, Process root) {
    this.incarnation = incarnation;
    this.root = root;
  }

  /** Copies the output at a limited rate, and returns when the process has closed it. */
  void captureOutput(BoundedFile file) {
    TokenBucket budget =
        new TokenBucket(OUTPUT_BYTES_PER_SECOND, OUTPUT_BYTES_PER_SECOND, BootClock.getNanos());
    byte[] buffer = new byte[8192];
    try (InputStream output = root.getInputStream()) {
      for (int count = output.read(buffer); count >= 0; count = output.read(buffer)) {
        file.appendBytes(Arrays.copyOf(buffer, count));
        budget.take(Math.max(count, 256), BootClock.getNanos());
        LockSupport.parkNanos(budget.getWaitNanos(0, BootClock.getNanos()));
      }
    } catch (IOException e) {
      file.appendLine("agent: the output of incarnation=" + incarnation + " ended: " + e);
    }
  }

  ProcessHandle getRoot() {
    return root.toHandle();
  }

  /** Finds the connected replica: the deepest process that has {@code socket} as an argument. */
  long findReplicaPid(String socket) {
    long pid = root.pid();
    for (ProcessHandle process : listTree()) {
      if (readProcFile(process, "cmdline").contains("\0" + socket + "\0")) {
        pid = process.pid();
      }
    }
    return pid;
  }

  synchronized void killTree() {
    if (root.isAlive()) {
      killed.addAll(listTree());
      killed.forEach(ProcessHandle::destroyForcibly);
    }
  }

  /** Waits until the killed processes have released their files and ports. */
  void awaitExit() throws IOException {
    long deadlineNanos = BootClock.getNanos() + EXIT_TIMEOUT_NANOS;
    for (ProcessHandle process : killed) {
      while (process.isAlive() && !isZombie(process)) {
        if (BootClock.getNanos() - deadlineNanos > 0) {
          throw new IOException("pid=" + process.pid() + " is still running after SIGKILL");
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
      }
    }
  }

  private List<ProcessHandle> listTree() {
    return listTree(root.toHandle());
  }

  public static List<ProcessHandle> listTree(ProcessHandle root) {
    return listTree(root, ProcessTree::listChildren);
  }

  /** Returns {@code root} and its descendants, breadth first. */
  static <T> List<T> listTree(T root, Function<T, List<T>> listChildren) {
    List<T> tree = new ArrayList<>(List.of(root));
    for (int index = 0; index < Math.min(tree.size(), MAX_LISTED_COUNT); index++) {
      tree.addAll(listChildren.apply(tree.get(index)));
    }
    return tree;
  }

  /** The JDK reads every process of the host to find children, for tens of milliseconds. */
  public static List<ProcessHandle> listChildren(ProcessHandle parent) {
    List<ProcessHandle> children = new ArrayList<>();
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc/" + parent.pid() + "/task"))) {
      for (Path thread : threads) {
        StringTokenizer pids = new StringTokenizer(Files.readString(thread.resolve("children")));
        while (pids.hasMoreTokens()) {
          ProcessHandle.of(Long.parseLong(pids.nextToken())).ifPresent(children::add);
        }
      }
      return children;
    } catch (IOException | DirectoryIteratorException e) {
      // A thread has exited meanwhile, or the kernel lacks CONFIG_PROC_CHILDREN.
      return parent.isAlive() ? parent.children().toList() : children;
    }
  }

  /** An orphan stays a zombie, which Java calls alive, if the init process does not reap it. */
  private static boolean isZombie(ProcessHandle process) {
    String status = readProcFile(process, "status");
    return status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n");
  }

  /** Returns an empty string if the process is gone. */
  private static String readProcFile(ProcessHandle process, String name) {
    try {
      return new String(
          Files.readAllBytes(Path.of("/proc/" + process.pid(), name)), StandardCharsets.UTF_8);
    } catch (IOException e) {
      return "";
    }
  }
}
