package io.gridcast.replica.process;

import io.gridcast.replica.process.training.TrainingRun;
import io.gridcast.storage.StoreOptions;
import java.io.File;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The JVM options of replicas and wormholes, for the JDK that is running. The measurements behind
 * them are in journal/jvm-profile.md.
 */
public final class JvmProfile {
  /** A replica's largest heap without the indexes of its state, which the host adds. */
  public static final int BASE_HEAP_MIB = 768;

  static final int BUSY_INITIAL_HEAP_MIB = 320;

  private static final int MAX_COMPRESSED_HEAP_MIB = 31 << 10;

  /**
   * C1 alone: at low rates C2 takes minutes to reach the hot code, which runs 40% slower until
   * then.
   */
  private static final List<String> SMALL_PROCESS_FLAGS =
      List.of(
          "-XX:TieredStopAtLevel=1",
          "-XX:CICompilerCount=1",
          // Each wake-up finds the caches and the TLB cold, and interpreted code touches more
          // lines.
          "-XX:+UseTransparentHugePages",
          "-XX:CompileThresholdScaling=0.3",
          "-XX:-UsePerfData",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:ReservedCodeCacheSize=32m",
          // By default, compiling 15% of that causes a full collection.
          "-XX:SweeperThreshold=100",
          "-Xss512k");

  /** G1 collects the old generation concurrently. ZGC costs a replica 15% more CPU time. */
  private static final List<String> COLLECTOR_FLAGS =
      List.of(
          "-XX:+UseG1GC",
          "-XX:ParallelGCThreads=1",
          "-XX:ConcGCThreads=1",
          "-XX:-ClassUnloadingWithConcurrentMark");

  /** The compiler runs at nice 10, which leaves a replica's CPU share to its ordering thread. */
  private static final List<String> PRIORITY_FLAGS =
      List.of(
          "-XX:ThreadPriorityPolicy=1",
          "-XX:CompilerThreadPriority=10",
          "-XX:-PrintWarnings"); // The policy warns that only root can raise a priority.

  /** The native provider has P-256 but not X25519. Each algorithm on offer is checked anew. */
  private static final List<String> HANDSHAKE_FLAGS =
      List.of(
          "-Djdk.tls.namedGroups=secp256r1",
          "-Djdk.tls.client.SignatureSchemes=ed25519",
          "-Djdk.tls.server.SignatureSchemes=ed25519");

  /**
   * C2 with little inlining and few loop optimizations. It saves a fifth of the ordering thread's
   * time, for half of the default's compilation. See journal/shared-rounds.md.
   */
  private static final List<String> C2_FLAGS =
      List.of(
          "-XX:TieredStopAtLevel=4",
          "-XX:CICompilerCount=2",
          "-XX:CompilerThreadPriority=0",
          "-D" + CompilerPriority.ENABLED_PROPERTY + "=true",
          "-XX:CompileThresholdScaling=1",
          "-XX:ReservedCodeCacheSize=96m",
          "-XX:Tier4InvocationThreshold=1500",
          "-XX:Tier4CompileThreshold=10000",
          "-XX:Tier3InvokeNotifyFreqLog=8",
          // Compile untaken branches too. Otherwise an attack or a view deoptimizes the hot methods
          // of all members at once. See journal/warm-successors.md.
          "-XX:PerMethodTrapLimit=0",
          "-XX:PerBytecodeTrapLimit=0",
          "-XX:FreqInlineSize=50",
          "-XX:InlineSmallCode=500",
          "-XX:MaxInlineLevel=5",
          "-XX:-DoEscapeAnalysis",
          "-XX:LoopOptsCount=5",
          "-XX:LoopUnrollLimit=0",
          "-XX:-UseSuperWord",
          "-XX:-LoopUnswitching",
          "-XX:-PartialPeelLoop",
          "-XX:-SplitIfBlocks");

  /**
   * C1 compiles the training run's hot methods before the first message, and C2 later takes their
   * profiles from that run. See journal/warm-start.md.
   */
  private static final List<String> WARM_START_FLAGS =
      List.of(
          "-XX:+AOTReplayTraining",
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:+AOTCompileEagerly",
          // By default a method that was only warm in the run waits 50,000 calls for its profile.
          "-XX:Tier2ProfileDelayFactor=5",
          "-XX:Tier0ProfileDelayFactor=1",
          "-D" + ProjectClasses.INITIALIZE_PROPERTY + "=true");

  /** C2's lower thresholds let a run of a few hundred requests reach it. */
  private static final List<String> WARM_START_TRAINING_FLAGS =
      List.of(
          "-XX:+AOTReplayTraining", // Otherwise the archive omits the record.
          "-XX:Tier4InvocationThreshold=500",
          "-XX:Tier4MinInvocationThreshold=500",
          "-D" + CompilerPriority.ENABLED_PROPERTY + "=false",
          "-Xbatch", // The run may not end before its compilations.
          "-D" + TrainingRun.LONG_RUN_PROPERTY + "=true",
          // These load and link classes, which the archive spares a replica.
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=exclude,jdk.internal.classfile.*::*",
          "-XX:CompileCommand=exclude,java.lang.invoke.*::*",
          "-XX:CompileCommand=exclude,java.util.regex.*::*",
          "-XX:CompileCommand=exclude,java.util.zip.*::*");

  private static final List<String> LARGE_HEAP_FLAGS =
      List.of(
          "-XX:ParallelGCThreads=4",
          "-D" + StoreOptions.CACHE_BYTES_PROPERTY + "=" + (64 << 20),
          "-Xms" + BUSY_INITIAL_HEAP_MIB + "m",
          "-D" + HeapToucher.ENABLED_PROPERTY + "=true",
          // A pause copies what survives, and nearly all of that lives until the next checkpoint.
          "-XX:NewSize=48m",
          "-XX:MaxNewSize=48m",
          "-XX:MaxTenuringThreshold=0",
          // By default a large state's heap grows to 3.3 times its indexes. See
          // journal/true-size.md.
          "-XX:MinHeapFreeRatio=20",
          "-XX:MaxHeapFreeRatio=40");

  /**
   * By default a child starts through the JDK's jspawnhelper, which after an upgrade of the JDK
   * refuses the running JVM. FORK copies the page tables, for 26 ms, but JDK 25 deprecates VFORK.
   */
  private static final String LAUNCH_MECHANISM_FLAG =
      "-Djdk.lang.Process.launchMechanism="
          + (Runtime.version().feature() <= 25 ? "VFORK" : "FORK");

  /** This many substations send about 400 messages a second. */
  private static final int MIN_BUSY_SUBSTATION_COUNT = 64;

  private JvmProfile() {}

  /**
   * Returns a replica's arguments up to its main class, the class path included. Both parameters
   * may hold placeholders. Without a {@link StartupCache} in {@code cacheDirectory}, or with one
   * from another JDK or class path, the replica starts more slowly and uses more memory.
   */
  public static List<String> getReplicaArguments(String cacheDirectory, String classPath) {
    List<String> arguments = getUncachedReplicaArguments(cacheDirectory, classPath);
    String archive = cacheDirectory + File.separator + StartupCache.ARCHIVE_NAME;
    arguments.add(0, (hasAotCache() ? "-XX:AOTCache=" : "-XX:SharedArchiveFile=") + archive);
    return arguments;
  }

  /**
   * Returns the flags that follow {@link #getReplicaArguments}. A shard with many substations gets
   * C2 and a larger heap. A small one starts with less CPU time and memory.
   */
  public static List<String> getSizingFlags(int substationCount) {
    if (substationCount < MIN_BUSY_SUBSTATION_COUNT) {
      return List.of();
    }
    return Stream.of(
            C2_FLAGS, LARGE_HEAP_FLAGS, hasAotCache() ? WARM_START_FLAGS : List.<String>of())
        .flatMap(List::stream)
        .toList();
  }

  /** Returns the flags with which the training run prepares for {@link #getSizingFlags}. */
  public static List<String> getTrainingFlags(int substationCount) {
    return substationCount >= MIN_BUSY_SUBSTATION_COUNT && hasAotCache()
        ? Stream.concat(C2_FLAGS.stream(), WARM_START_TRAINING_FLAGS.stream()).toList()
        : List.of();
  }

  /**
   * Returns the flags that a replica with a heap of {@code maxHeapMib} shares with the run that
   * trains its {@link StartupCache}. An archive suits one size of references, and the JVM cannot
   * compress them from about 32 GiB.
   */
  public static List<String> getReferenceFlags(long maxHeapMib) {
    return maxHeapMib > MAX_COMPRESSED_HEAP_MIB ? List.of("-XX:-UseCompressedOops") : List.of();
  }

  /** No C2: a change of role would invalidate its code. See journal/coordinator-handover.md. */
  public static List<String> getWormholeFlags() {
    List<String> flags = new ArrayList<>(SMALL_PROCESS_FLAGS);
    flags.addAll(COLLECTOR_FLAGS);
    flags.add("-XX:G1ConcRefinementThreads=0");
    // The heap grows only for live data, since touching new pages lengthens a pause.
    flags.addAll(List.of("-Xms160m", "-Xmx1g", "-XX:+AlwaysPreTouch", "-XX:GCTimeRatio=1"));
    flags.addAll(List.of("-XX:MinHeapFreeRatio=10", "-XX:MaxHeapFreeRatio=100"));
    // Log records outlive several young collections, so copying them more than once is wasted.
    flags.addAll(List.of("-Xmn32m", "-XX:MaxTenuringThreshold=1"));
    return flags;
  }

  static List<String> getUncachedReplicaArguments(String cacheDirectory, String classPath) {
    List<String> arguments = new ArrayList<>(SMALL_PROCESS_FLAGS);
    arguments.addAll(COLLECTOR_FLAGS);
    // Smaller regions would make each buffer of a transfer a humongous object.
    arguments.addAll(List.of("-Xms64m", "-Xmx" + BASE_HEAP_MIB + "m", "-XX:G1HeapRegionSize=2m"));
    // On a busy host each collection also waits for a core, so eden lasts about 10 s.
    arguments.addAll(List.of("-XX:NewSize=20m", "-XX:MaxNewSize=32m"));
    // Copying long-lived data again lengthens pauses. So would AlwaysPreTouch, by seconds, since G1
    // grows the heap within a pause. The ratio keeps that growth near the live data.
    arguments.addAll(List.of("-XX:MaxTenuringThreshold=1", "-XX:GCTimeRatio=1"));
    arguments.addAll(HANDSHAKE_FLAGS);
    arguments.addAll(PRIORITY_FLAGS);
    arguments.add(LAUNCH_MECHANISM_FLAG);

    // Otherwise the provider runs its self-tests twice at once, in the common pool as well.
    arguments.add("-Djava.util.concurrent.ForkJoinPool.common.parallelism=0");
    if (hasAotCache()) {
      // Only a busy shard's training run is long enough to find the hot methods.
      arguments.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTReplayTraining"));
      arguments.add("-XX:+UseCompactObjectHeaders");
    }
    if (Runtime.version().feature() >= 24) {
      arguments.add("--enable-native-access=ALL-UNNAMED");
    }
    arguments.add("-Djava.library.path=" + cacheDirectory);
    arguments.add("-cp");
    arguments.add(
        cacheDirectory
            + File.separator
            + StartupCache.PROVIDER_JAR_NAME
            + File.pathSeparator
            + classPath);
    return arguments;
  }

  /** From JDK 25 the archive is an AOT cache, which also holds linked classes and call sites. */
  static boolean hasAotCache() {
    return Runtime.version().feature() >= 25;
  }
}
