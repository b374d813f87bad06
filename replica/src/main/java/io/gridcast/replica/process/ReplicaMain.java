package io.gridcast.replica.process;

import io.gridcast.protocol.crypto.CryptoProvider;
import io.gridcast.protocol.log.NonBlockingLog;
import io.gridcast.replica.ReplicaCore;
import io.gridcast.replica.process.worker.DaemonThreads;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.wormhole.api.DataFileWatcher;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The main class of a replica. The wormhole starts it; {@link ReplicaLaunch} has its arguments. */
public final class ReplicaMain {
  private static final int EXIT_FAILURE = 1;
  private static final int ORDERING_STACK_BYTES = 8 << 20;

  private static volatile @Nullable NonBlockingLog log;
  private static volatile @Nullable DataFileWatcher fileWatcher;

  private ReplicaMain() {}

  public static void main(String[] arguments) {
    startReplica(arguments, process -> ReplicaCore::new);
  }

  /**
   * Starts a replica with the assembly that {@code assemblyFactory} returns. A failure on any
   * thread prints one line and halts the JVM, and the wormhole then starts a new incarnation.
   */
  public static void startReplica(
      String[] arguments, Function<ReplicaProcess, ReplicaAssembly> assemblyFactory) {
    initializeProcessClasses();
    log = NonBlockingLog.replaceStandardError();
    System.setOut(System.err); // Both lead to the same rate-limited pipe.
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> halt(failure));
    // Only this thread gets a large stack, since each stack counts against the sandbox's
    // RLIMIT_DATA.
    new Thread(null, () -> runReplica(arguments, assemblyFactory), "ordering", ORDERING_STACK_BYTES)
        .start();
  }

  /** On JDK 25 they warn in five lines about the launch mechanism that JvmProfile has chosen. */
  private static synchronized void initializeProcessClasses() {
    PrintStream errors = System.err;
    System.setErr(new PrintStream(OutputStream.nullOutputStream(), false, StandardCharsets.UTF_8));
    new ProcessBuilder().environment();
    System.setErr(errors);
  }

  private static void runReplica(
      String[] arguments, Function<ReplicaProcess, ReplicaAssembly> assemblyFactory) {
    try {
      ReplicaLaunch launch = ReplicaLaunch.parse(arguments);
      if (Boolean.getBoolean(HeapToucher.ENABLED_PROPERTY)) {
        DaemonThreads.startThread("warm-heap", HeapToucher::touchHeap);
      }
      CryptoProvider.install();
      if (CryptoProvider.getLoadingError() != null) {
        System.err.println(
            "replica: using the JDK's slower cryptography: " + CryptoProvider.getLoadingError());
      }
      if (Boolean.getBoolean(ProjectClasses.INITIALIZE_PROPERTY)) {
        ProjectClasses.loadClasses(true);
      }
      if (Boolean.getBoolean(CompilerPriority.ENABLED_PROPERTY)) {
        CompilerPriority.lowerC2Priority();
      }
      ReplicaProcess process = new ReplicaProcess(launch);
      fileWatcher = process.getFileWatcher();
      process.run(assemblyFactory.apply(process));
    } catch (IOException e) {
      halt(e);
    }
  }

  /** Returns one line: the message of an expected failure, and also the origin of any other. */
  public static String describeFailure(Throwable failure) {
    boolean expected =
        failure instanceof IOException
            || failure instanceof UncheckedIOException
            || failure instanceof IllegalArgumentException
            || failure instanceof DamagedStateException;
    StringBuilder line =
        new StringBuilder(
            expected && failure.getMessage() != null ? failure.getMessage() : failure.toString());
    Throwable origin = failure;
    while (origin.getCause() != null) {
      origin = origin.getCause();
    }
    if (line.indexOf(String.valueOf(origin.getMessage())) < 0 && failure.getCause() != null) {
      line.append(": ").append(origin);
    }
    if (!expected) {
      Arrays.stream(origin.getStackTrace())
          .limit(6)
          .forEach(frame -> line.append(" at ").append(frame));
    }
    return line.toString().replaceAll("\\p{Cntrl}+", " ");
  }

  static synchronized void halt(Throwable failure) {
    try {
      System.err.println("replica: " + describeFailure(failure));
      // The descriptors of files that another program has just deleted may be the last copy.
      Optional.ofNullable(fileWatcher).ifPresent(DataFileWatcher::checkFiles);
      Optional.ofNullable(log).ifPresent(NonBlockingLog::drainForExit);
    } finally {
      Runtime.getRuntime().halt(EXIT_FAILURE);
    }
  }
}
