package io.gridcast.replica.process.worker;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The command line of a worker: this JVM's, with a smaller footprint. */
final class WorkerCommand {
  static final int INPUT_DESCRIPTOR = 3;
  static final int OUTPUT_DESCRIPTOR = 4;

  /** The script writes one byte before the frames, and the JVM one when it has loaded the jar. */
  static final int PREAMBLE_BYTES = 2;

  private static final int DEFAULT_HEAP_MIB = 512;

  /**
   * Moves the pipes off the standard streams, which the application and the JVM itself use. The
   * write fails if the replica died before the parent-death signal was set.
   */
  private static final String SCRIPT =
      "echo && exec \"$@\" " + INPUT_DESCRIPTOR + "<&0 " + OUTPUT_DESCRIPTOR + ">&1 </dev/null >&2";

  /**
   * These select a collector, name a port or an output file that two JVMs cannot share, or favor
   * the compilation of a replica's code.
   */
  private static final Pattern UNSHARED_OPTIONS =
      Pattern.compile(
          "-XX:[+-]Use(Serial|Parallel|G1|Z|Shenandoah|Epsilon)GC"
              + "|-(agent|javaagent|Xrunjdwp|Xlog|verbose|Dcom\\.sun\\.management)"
              + "|-Xbatch|-XX:(StartFlightRecording|ArchiveClassesAtExit|AOTCacheOutput)"
              + "|-XX:(\\+AOTReplayTraining|\\+AOTCompileEagerly|CompilerThreadPriority=0)");

  private static final List<String> OVERRIDING_OPTIONS =
      List.of(
          "-XX:+UseSerialGC",
          "-Xms16m",
          "-XX:NewSize=8m",
          "-XX:MaxNewSize=32m",
          "-XX:-AlwaysPreTouch",
          "-XX:-UseTransparentHugePages",
          // The call is rejected, so the group need not wait for a timeout.
          "-XX:-ExitOnOutOfMemoryError");

  /** Their options are among this JVM's input arguments. */
  private static final List<String> OPTION_VARIABLES =
      List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

  private WorkerCommand() {}

  /** The kernel kills the process when the thread that started it ends. */
  static ProcessBuilder createBuilder(Path jar) {
    List<String> command =
        new ArrayList<>(List.of("setpriv", "--pdeathsig", "KILL", "sh", "-c", SCRIPT, "worker"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(selectOptions(ManagementFactory.getRuntimeMXBean().getInputArguments()));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(WorkerMain.class.getName(), jar.toString()));
    ProcessBuilder builder = new ProcessBuilder(command);
    OPTION_VARIABLES.forEach(builder.environment()::remove);
    return builder;
  }

  static List<String> selectOptions(List<String> replicaOptions) {
    List<String> options = new ArrayList<>(replicaOptions);
    options.removeIf(option -> UNSHARED_OPTIONS.matcher(option).lookingAt());
    options.addAll(OVERRIDING_OPTIONS);
    options.add("-Xmx" + Integer.getInteger(WorkerPool.HEAP_MIB_PROPERTY, DEFAULT_HEAP_MIB) + "m");
    return options;
  }
}
