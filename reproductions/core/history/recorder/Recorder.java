package history;

import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Records a history. Arguments: FLEET_DIRECTORY GROUP_COUNT OUTPUT_FILE RATES SEED
 * STOP_FILE SUBSTATIONS_PER_GROUP. The exit code is 1 if the read-back timed out, and 2 on any other
 * error.
 */
public final class Recorder {
  private static final int CONNECT_TIMEOUT_S = 120;
  private static final int WARM_UP_S = 3;
  private static final int READ_BACK_TIMEOUT_S = 60;
  private static final int CONSOLE_COUNT = 6;

  /** Above this many calls/s the substations are drawn uniformly, so that few calls share a request. */
  private static final int UNIFORM_ABOVE_RATE = 2000;

  private static final int DRAIN_TIMEOUT_S = 40;
  private static final int IO_THREAD_COUNT = 4;

  /** Exceeds the longest time for which a resuming subscriber has no subscription. */
  private static final int OUTBOX_DRAIN_MILLIS = 3000;

  /**
   * A verified call sees an earlier time than its result shows. Commands and shelvings then outlast
   * the run, so that no decision depends on that time.
   */
  static final boolean IS_VERIFIED = Boolean.getBoolean("history.isVerified");

  final History history;
  private final Path directory;
  private final Random random;
  private volatile ClientRuntime loadRuntime = ClientRuntime.start(IO_THREAD_COUNT);
  private final ClientRuntime observerRuntime = ClientRuntime.start();
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private final List<GroupWorkload> workloads = new ArrayList<>();
  private volatile boolean isLoadRunning = true;
  private volatile boolean isStopRequested;

  private Recorder(Path directory, Path outputFile, long seed) throws IOException {
    this.directory = directory;
    history = new History(outputFile);
    random = new Random(seed);
    history.writeLine(
        new JsonLine("run").putField("start_s", history.startNanos / 1e9).putField("seed", seed).putField("is_verified", IS_VERIFIED));
  }

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> exitWithError(failure));
    Recorder recorder =
        new Recorder(Path.of(arguments[0]), Path.of(arguments[2]), Long.parseLong(arguments[4]));
    int[] rates = Stream.of(arguments[3].split(",")).mapToInt(Integer::parseInt).toArray();
    recorder.pollStopFile(Path.of(arguments[5]));
    recorder.connectClients(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[6]));
    recorder.startPhase("warm_up");
    recorder.generateLoad(WARM_UP_S, rates[0]);
    recorder.startPhase("load");
    while (!recorder.isStopRequested) {
      Random random = recorder.random;
      recorder.generateLoad(random.nextInt(4, 13), rates[random.nextInt(rates.length)]);
    }
    boolean isComplete = recorder.readFinalState(READ_BACK_TIMEOUT_S);
    isComplete = isComplete && recorder.readRestoredState();
    recorder.startPhase("end");
    recorder.history.closeFile(isComplete);
    System.exit(isComplete ? 0 : 1);
  }

  static void exitWithError(Throwable failure) {
    failure.printStackTrace();
    Runtime.getRuntime().halt(2);
  }

  static CompletableFuture<Void> combineFutures(Stream<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  Session openSession(String clientName, int group, boolean isShortLived) {
    return openSession(loadRuntime, findBundle(clientName), clientName, group, isShortLived);
  }

  Session openSession(ClientBundle bundle, String clientName, int group) {
    return openSession(loadRuntime, bundle, clientName, group, false);
  }

  /** Opens a session with threads that the load does not use, for the checker's reference stream. */
  Session openObserverSession(String clientName, int group) {
    return openSession(observerRuntime, findBundle(clientName), clientName, group, false);
  }

  /** Returns null if the file is absent, as after a revocation. */
  ClientBundle findBundle(String clientName) {
    try {
      return ClientBundle.read(directory.resolve("clients/" + clientName + ".bundle"));
    } catch (IOException e) {
      return null;
    }
  }

  static long getGeneration(ClientBundle bundle, int group) {
    return bundle.getGroup(group).credential().generation();
  }

  private Session openSession(
      ClientRuntime runtime, ClientBundle bundle, String clientName, int group, boolean isShortLived) {
    long generation = getGeneration(bundle, group);
    return new Session(
        history, runtime.connect(bundle, group), clientName, group, generation, isShortLived);
  }

  void scheduleTask(long delayMillis, Runnable task) {
    Runnable guardedTask =
        () -> {
          try {
            task.run();
          } catch (RuntimeException e) {
            exitWithError(e);
          }
        };
    scheduler.schedule(guardedTask, delayMillis, TimeUnit.MILLISECONDS);
  }

  /** Runs task after delayMillis, unless the load has ended by then. */
  void scheduleDuringLoad(long delayMillis, Runnable task) {
    scheduleTask(
        delayMillis,
        () -> {
          if (isLoadRunning) {
            task.run();
          }
        });
  }

  private void pollStopFile(Path stopFile) {
    isStopRequested = Files.exists(stopFile);
    scheduleTask(200, () -> pollStopFile(stopFile));
  }

  /** Assigns clients to groups by the inventory rules of docs/reference/inventory.md. */
  private void connectClients(int groupCount, int substationsPerGroup)
      throws IOException, InterruptedException {
    startPhase("connect");
    for (int group : IntStream.range(0, groupCount).toArray()) {
      List<Integer> substations =
          IntStream.range(0, substationsPerGroup).mapToObj(index -> index * groupCount + group).toList();
      List<Integer> consoles = IntStream.range(0, CONSOLE_COUNT).boxed().toList();
      workloads.add(new GroupWorkload(this, group, substations, consoles, random.nextLong()));
    }
    workloads.forEach(GroupWorkload::startSubscribers);
    if (!waitUntil(
        () -> workloads.stream().allMatch(GroupWorkload::hasEverySubscriberStarted),
        CONNECT_TIMEOUT_S)) {
      throw new IOException("a subscription did not start within timeout_s=" + CONNECT_TIMEOUT_S);
    }
    workloads.forEach(GroupWorkload::startResumingClients);
  }

  /** Submits calls at Poisson arrival times. It skips the calls that are over 1 s overdue. */
  private void generateLoad(int durationSeconds, int callsPerSecond) {
    ZipfDistribution groupDistribution = new ZipfDistribution(workloads.size(), 1);
    long scheduledMicros = history.getMicros();
    long endMicros = scheduledMicros + durationSeconds * 1_000_000L;
    while (scheduledMicros < endMicros && !isStopRequested) {
      while (history.getMicros() < scheduledMicros) {
        LockSupport.parkNanos((scheduledMicros - history.getMicros()) * 1000);
      }
      scheduledMicros = Math.max(scheduledMicros, history.getMicros() - 1_000_000);
      GroupWorkload workload = workloads.get(groupDistribution.drawIndex(random));
      workload.submitRandomCall(scheduledMicros, callsPerSecond > UNIFORM_ABOVE_RATE);
      scheduledMicros += (long) (random.nextExponential() / callsPerSecond * 1e6);
    }
  }

  /** Returns whether every read succeeded and every subscriber caught up within timeoutSeconds. */
  private boolean readFinalState(int timeoutSeconds) throws InterruptedException {
    CompletableFuture.runAsync(() -> isLoadRunning = false, scheduler).join();
    startPhase("drain");
    waitUntil(history.pendingCalls::isEmpty, DRAIN_TIMEOUT_S);
    Thread.sleep(OUTBOX_DRAIN_MILLIS);
    startPhase("read_back");
    var future = combineFutures(workloads.stream().map(GroupWorkload::readFinalState));
    boolean isComplete =
        waitUntil(
            () ->
                future.isDone()
                    && workloads.stream().allMatch(GroupWorkload::hasEverySubscriberFinished),
            timeoutSeconds);
    future.getNow(null); // Throws if the recorder's own code failed.
    Thread.sleep(OUTBOX_DRAIN_MILLIS);
    return isComplete;
  }

  /**
   * Closes all clients, and waits for a line on standard input. If that is "restored", it reads every
   * key again. Returns false if those reads timed out.
   */
  private boolean readRestoredState() throws IOException, InterruptedException {
    waitUntil(history.pendingCalls::isEmpty, DRAIN_TIMEOUT_S);
    history.ignoreEvents();
    loadRuntime.close();
    observerRuntime.close();
    startPhase("closed");
    if (!"restored".equals(new BufferedReader(new InputStreamReader(System.in)).readLine())) {
      return true;
    }
    loadRuntime = ClientRuntime.start(IO_THREAD_COUNT);
    startPhase("restored");
    var future = combineFutures(workloads.stream().map(GroupWorkload::readRestoredState));
    return waitUntil(future::isDone, READ_BACK_TIMEOUT_S);
  }

  private long startPhase(String name) {
    long startMicros = history.getMicros();
    history.writeLine(
        new JsonLine("phase").putField("name", name).putField("start_us", startMicros));
    System.out.println("phase=" + name);
    return startMicros;
  }

  private boolean waitUntil(BooleanSupplier condition, int timeoutSeconds)
      throws InterruptedException {
    long deadlineMicros = history.getMicros() + timeoutSeconds * 1_000_000L;
    while (!condition.getAsBoolean()) {
      if (history.getMicros() > deadlineMicros) {
        return false;
      }
      Thread.sleep(50);
    }
    return true;
  }
}
