package io.gridcast.bench.network;

import io.gridcast.bench.Programs;
import io.gridcast.bench.workload.FaultKind;
import io.gridcast.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs the benchmark again in a network namespace of its own, where it may change routes and
 * filters. The namespace has no name, so it vanishes with its last process.
 */
public final class PrivateNamespace {
  private static final String MARKER_PROPERTY = "gridcast.bench.privateNamespace";

  private PrivateNamespace() {}

  public static boolean isRequired(Workload workload) {
    return workload.network().isImpaired()
        || workload.hasFault(
            kind -> kind == FaultKind.PARTITION_SITE || kind == FaultKind.PARTITION_CLIENTS);
  }

  public static boolean isEntered() {
    return Boolean.getBoolean(MARKER_PROPERTY);
  }

  /** Repeats this JVM's command line in a new namespace, and returns its exit code. */
  public static int repeatCommand(Workload workload) throws IOException, InterruptedException {
    FilterTable.checkEnvironment(workload);
    Programs.checkEnvironment("[network]", "ip");
    Programs.runProgram("unshare", "--net", "true");
    List<String> command =
        new ArrayList<>(
            List.of(
                "setpriv",
                "--pdeathsig",
                "TERM",
                "unshare",
                "--net",
                getJavaProgram(),
                "-D" + MARKER_PROPERTY + "=true"));
    // Unlike ProcessHandle.Info, this is not truncated.
    String[] arguments = Files.readString(Path.of("/proc/self/cmdline")).split("\0", -1);
    command.addAll(List.of(arguments).subList(1, arguments.length - 1));
    Process child = new ProcessBuilder(command).inheritIO().start();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  child.destroy();
                  child.onExit().join();
                }));
    return child.waitFor();
  }

  static String getJavaProgram() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }
}
