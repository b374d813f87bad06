package io.gridcast.protocol.transport;

import io.gridcast.base.BootClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One thread that serves channels, runs tasks and polls cores. A round costs time in proportion to
 * the channels and cores that have work. A deadline fires less than a millisecond late, never
 * early. An exception from a handler, task or core ends the loop and closes its channels.
 *
 * <p>{@link ElasticLoops} makes a loop the guest of another, whose thread and selector then serve
 * both.
 */
public final class EventLoop implements Executor, AutoCloseable {
  private static final int MAX_TASKS_PER_ROUND = 1024;
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** With fewer channels, the loop may serve one caller that waits for each reply. */
  private static final int MIN_BUSY_CHANNELS = 64;

  private static final int MIN_BUSY_POLLS_PER_SECOND = 800;

  /** A link that no selector holds, since its loop is changing threads. */
  record Registration(TlsLink link, int ops) {}

  private final Selector selector;
  private final Consumer<SelectionKey> keyDispatcher = this::dispatchKey;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final ArrayDeque<CoreHandle> readyCores = new ArrayDeque<>();
  private final LoopPause pause = new LoopPause();
  private final DeadlineHeap timers = new DeadlineHeap();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final RoundClock clock = new RoundClock();
  private final List<EventLoop> guests = new ArrayList<>();
  private volatile @Nullable EventLoop host;
  private @Nullable LinkScheduler linkScheduler;
  private volatile @Nullable Thread thread;
  private volatile boolean closed;
  private @Nullable BusyMeter pollMeter;

  /** Set after a task is added, so that a round without tasks does not touch their queue. */
  private volatile boolean hasTasks;

  /** The same for tasks that do not end a pause. */
  private volatile boolean hasDeferredTasks;

  /** Creates a loop that belongs to the calling thread, which must then call {@link #run}. */
  public EventLoop() {
    try {
      selector = Selector.open();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open a selector: " + e.getMessage(), e);
    }
    thread = Thread.currentThread();
  }

  /** Creates a loop and runs it on a new daemon thread. */
  public static EventLoop start(String threadName) {
    return start(threadName, Thread.NORM_PRIORITY);
  }

  @SuppressWarnings("ThreadPriorityCheck") // No result depends on it.
  static EventLoop start(String threadName, int priority) {
    EventLoop loop = new EventLoop();
    Thread loopThread = new Thread(loop::run, threadName);
    loopThread.setDaemon(true);
    loopThread.setPriority(priority);
    loop.thread = loopThread;
    loopThread.start();
    return loop;
  }

  /** Runs rounds until {@link #close}, and rethrows the exception that ends the loop, if any. */
  public void run() {
    run(failure -> {});
  }

  /** The same, but passes that exception to {@code onFailure} before the channels are closed. */
  public void run(Consumer<Throwable> onFailure) {
    thread = Thread.currentThread();
    try {
      try {
        while (!closed) {
          runRound();
        }
      } catch (RuntimeException | Error e) {
        onFailure.accept(e);
        throw e;
      } finally {
        closed = true;
        releaseResources();
      }
      termination.complete(null);
    } catch (RuntimeException | Error e) {
      termination.completeExceptionally(e);
      throw e;
    }
  }

  /** Runs {@code task} in a later step of the loop, unless the loop ends first. Thread-safe. */
  @Override
  public void execute(Runnable task) {
    if (closed) {
      return;
    }
    tasks.add(task);
    hasTasks = true;
    EventLoop runner = getRunner();
    if (!isLoopThread() && !runner.pause.tryWake()) {
      runner.selector.wakeup();
    }
  }

  /** Like {@link #execute}, but does not end a pause. The loop must not be a guest. */
  void executeAfterPause(Runnable task) {
    tasks.add(task);
    hasDeferredTasks = true;
    selector.wakeup();
  }

  /** Returns the handle for a new core. Thread-safe. */
  public CoreHandle createHandle() {
    return new CoreHandle(this);
  }

  /** Registers a non-blocking channel, which is closed with the loop. Loop thread only. */
  public SelectionKey register(SelectableChannel channel, int interestOps, ChannelHandler handler)
      throws ClosedChannelException {
    return channel.register(getRunner().selector, interestOps, handler);
  }

  /**
   * Lets events and deadlines gather until {@code untilNanos}, once the work at hand is done. A
   * task ends the pause. Loop thread only.
   */
  public void pauseUntil(long untilNanos) {
    pause.setEnd(untilNanos);
  }

  /** Lets input on a registered {@code channel} end each pause. Loop thread only. */
  public void endPausesOnInput(SelectableChannel channel) throws IOException {
    pause.addEndingChannel(channel);
  }

  /**
   * Pauses for a millisecond after each round while many channels are busy, so that their frames
   * share a wake-up. Thread-safe.
   */
  public void pauseWhileBusy() {
    dispatch(() -> pollMeter = new BusyMeter(MIN_BUSY_POLLS_PER_SECOND));
  }

  /** Returns the elapsed time of all rounds so far. Call it in a round of the loop's thread. */
  public long getBusyNanos() {
    return clock.getBusyNanos() + BootClock.getNanos() - clock.getRoundStartNanos();
  }

  public boolean isLoopThread() {
    return Thread.currentThread().equals(thread);
  }

  /** Returns a future that completes when the loop has ended, exceptionally if it failed. */
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  /** Ends the loop after its current round, without waiting for that. Thread-safe. */
  @Override
  public void close() {
    closed = true;
    selector.wakeup();
  }

  /** Runs {@code task} at once on the loop's thread, and queues it from any other. */
  void dispatch(Runnable task) {
    if (isLoopThread()) {
      task.run();
    } else {
      execute(task);
    }
  }

  void enqueuePoll(CoreHandle handle) {
    readyCores.add(handle);
  }

  DeadlineHeap getTimers() {
    return timers;
  }

  synchronized LinkScheduler getLinkScheduler() {
    if (linkScheduler == null) {
      linkScheduler = new LinkScheduler(this);
    }
    return linkScheduler;
  }

  RoundClock getClock() {
    return getRunner().clock;
  }

  /** Makes the calling thread the owner. It must then call {@link #runRound}, unless hosted. */
  void acquire(@Nullable EventLoop newHost, List<Registration> registrations) {
    thread = Thread.currentThread();
    host = newHost;
    if (newHost != null) {
      newHost.guests.add(this);
    }
    registrations.forEach(registration -> registration.link().registerAgain(registration.ops()));
  }

  /** Gives up the loop between two rounds, and returns the links for {@link #acquire}. */
  List<Registration> release() {
    EventLoop runner = getRunner();
    List<Registration> registrations = new ArrayList<>();
    for (SelectionKey key : runner.selector.keys()) {
      if (key.isValid() && key.attachment() instanceof TlsLink link && equals(link.getLoop())) {
        registrations.add(new Registration(link, key.interestOps()));
        key.cancel();
      }
    }
    if (!runner.guests.remove(this)) {
      selectNow(key -> {}); // Only a selection lets the socket of a cancelled key close.
    }
    thread = null;
    host = null;
    return registrations;
  }

  void runRound() {
    serveChannels();
    long nowNanos = BootClock.getNanos();
    clock.finishWait(nowNanos);
    runDueTasks(nowNanos);
    runGuests();
    if (pollMeter != null && selector.keys().size() >= MIN_BUSY_CHANNELS) {
      pollMeter.addEvents(readyCores.size(), nowNanos);
      pause.setEnd(pollMeter.isBusy(nowNanos) ? nowNanos + NANOS_PER_MILLI : nowNanos);
    }
    pollCores();
  }

  private EventLoop getRunner() {
    EventLoop current = host;
    return current == null ? this : current;
  }

  private void runDueTasks(long nowNanos) {
    if (hasTasks || hasDeferredTasks) {
      runTasks();
    }
    while (timers.getFirstDeadline() <= nowNanos) {
      ((CoreHandle) timers.removeFirst()).requestPoll();
    }
  }

  private void runGuests() {
    for (int index = 0; index < guests.size(); index++) {
      EventLoop guest = guests.get(index);
      guest.runDueTasks(clock.getRoundStartNanos());
      guest.pollCores();
    }
  }

  private void pollCores() {
    for (int count = readyCores.size(); count > 0; count--) {
      readyCores.remove().poll();
      flushLinks();
    }
    flushLinks();
  }

  private void runTasks() {
    hasTasks = false;
    hasDeferredTasks = false;
    for (int count = 0; count < MAX_TASKS_PER_ROUND; count++) {
      Runnable task = tasks.poll();
      if (task == null) {
        return;
      }
      task.run();
    }
    hasTasks = true;
  }

  /** Writes the frames of its links, and lets its guests write those that they were handed. */
  void flushLinks() {
    if (linkScheduler != null) {
      linkScheduler.flush();
    }
    runGuests();
  }

  /** Returns when this loop or a guest has work, apart from that of channels. */
  private long getDeadlineNanos() {
    long deadlineNanos =
        hasTasks || !readyCores.isEmpty() ? Long.MIN_VALUE : timers.getFirstDeadline();
    for (int index = 0; index < guests.size(); index++) {
      deadlineNanos = Math.min(deadlineNanos, guests.get(index).getDeadlineNanos());
    }
    return deadlineNanos;
  }

  private void selectNow(Consumer<SelectionKey> dispatcher) {
    try {
      selector.selectNow(dispatcher);
    } catch (IOException e) {
      throw new UncheckedIOException("select failed: " + e.getMessage(), e);
    }
  }

  private void serveChannels() {
    try {
      long nowNanos = BootClock.getNanos();
      long deadlineNanos = getDeadlineNanos();
      clock.startWait(nowNanos);
      if (deadlineNanos <= nowNanos) {
        selectNow(keyDispatcher);
      } else if (pause.isActive(nowNanos)) {
        pause.awaitEnd(() -> getDeadlineNanos() == Long.MIN_VALUE);
        serveChannels();
      } else if (deadlineNanos == Long.MAX_VALUE) {
        selector.select(keyDispatcher);
      } else {
        selector.select(keyDispatcher, toTimeoutMillis(deadlineNanos - nowNanos));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("select failed: " + e.getMessage(), e);
    }
  }

  /** Rounds up, since a selector takes 0 for no timeout. */
  static long toTimeoutMillis(long nanos) {
    return (nanos - 1) / NANOS_PER_MILLI + 1;
  }

  private void dispatchKey(SelectionKey key) {
    if (clock.isWaiting()) {
      clock.finishWait(BootClock.getNanos());
    }
    if (key.isValid()) { // An earlier handler of this round may have closed the channel.
      ((ChannelHandler) key.attachment()).onReady(key);
    }
  }

  synchronized void releaseResources() {
    closed = true;
    for (SelectionKey key : selector.keys()) {
      Sockets.closeQuietly(key.channel());
    }
    Sockets.closeQuietly(selector);
    pause.close();
    if (linkScheduler != null) {
      linkScheduler.close();
    }
  }
}
