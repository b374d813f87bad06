package history;

import io.gridcast.client.*;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.View;
import java.io.*;
import java.nio.charset.StandardCharsets;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;

/**
 * Records calls and listener calls across changes of history, as tab-separated lines.
 * Arguments: FLEET_DIRECTORY GROUP_COUNT OUTPUT_FILE HAS_TIMERS NAME_INDEX. It ends after a line on standard input.
 */
public final class BranchRecorder {
  private static final AtomicLong LAST_ID = new AtomicLong();
  private static final ScheduledExecutorService SCHEDULER = Executors.newSingleThreadScheduledExecutor();
  private static final Random RANDOM = new Random();
  private static PrintWriter output;
  private static ClientRuntime runtime;
  private static Path directory;
  private static boolean hasTimers;
  private static volatile boolean isRunning = true;

  private static synchronized void writeLine(Object... fields) {
    output.println(System.nanoTime() / 1000 + "\t" + Stream.of(fields).map(String::valueOf).collect(Collectors.joining("\t")));
  }

  private static GroupClient connectClient(String name, int group) {
    try {
      return runtime.connect(ClientBundle.read(directory.resolve("clients/" + name + ".bundle")), group);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** With maxAbsenceMillis > 0 it periodically closes its client, and resumes from its cursor on a new one. */
  private static final class Follower {
    final String name, clientName;
    final int group, maxAbsenceMillis;
    final StreamId stream;
    volatile String cursor;

    Follower(String kind, String clientName, int group, StreamId stream, int maxAbsenceMillis) {
      name = kind + "-" + LAST_ID.incrementAndGet();
      this.clientName = clientName;
      this.group = group;
      this.stream = stream;
      this.maxAbsenceMillis = maxAbsenceMillis;
    }

    void recordCall(Object... fields) {
      writeLine(Stream.concat(Stream.of("listener", group, stream, name), Stream.of(fields)).toArray());
    }

    void startSubscription() {
      GroupClient client = connectClient(clientName, group);
      io.gridcast.client.EventListener listener = new io.gridcast.client.EventListener() {
        StreamCursor start;

        @Override public void onStart(StreamCursor first) {
          recordCall(cursor == null ? "start" : "resume", first.nextSequence());
          cursor = (start = first).toString();
        }

        @Override public void onHistoryChange(StreamCursor first) {
          recordCall("history_change", first.nextSequence());
          cursor = (start = first).toString();
        }

        @Override public void onGap(long firstMissing, long nextSequence) {
          recordCall("gap", nextSequence);
          cursor = start.withNextSequence(nextSequence).toString();
        }

        @Override public void onView(Event event, View view) { recordEvent(event, "view " + view.number()); }
        @Override public void onExpired(Event event) { recordEvent(event, "expired"); }

        @Override public void onEvent(Event event) {
          recordEvent(event, new String(event.payload(), StandardCharsets.US_ASCII));
        }

        void recordEvent(Event event, String text) {
          recordCall("event", event.sequence(), event.logIndex(), event.timestampMicros(), text);
          cursor = start.advancePast(event).toString();
          if (name.startsWith("slow") && isRunning && RANDOM.nextInt(300) == 0) {
            java.util.concurrent.locks.LockSupport.parkNanos(RANDOM.nextLong(20_000_000_000L));
          }
        }
      };
      StreamStart start = cursor == null ? StreamStart.OLDEST : StreamStart.at(StreamCursor.parse(cursor));
      Subscription subscription = stream == StreamId.OUTBOX ? client.consumeOutbox(start, listener) : client.subscribe(stream, start, listener);
      subscription.getTermination().whenComplete((unused, failure) -> {
        if (failure != null) {
          recordCall("failure", 0, failure);
          cursor = null;
        }
        client.close();
        resumeAt(System.nanoTime() + (failure != null ? 500 : RANDOM.nextInt(maxAbsenceMillis + 1)) * 1_000_000L);
      });
      if (maxAbsenceMillis > 0) {
        SCHEDULER.schedule(() -> { if (isRunning) subscription.close(); }, RANDOM.nextInt(500, 8000), TimeUnit.MILLISECONDS);
      }
    }

    void resumeAt(long deadlineNanos) {
      Runnable task = () -> { if (!isRunning || System.nanoTime() > deadlineNanos) startSubscription(); else resumeAt(deadlineNanos); };
      SCHEDULER.schedule(task, 100, TimeUnit.MILLISECONDS);
    }
  }

  private static final class Sender {
    record Basis(long id, MessagePosition position) {}
    /** A recent result of any sender of each group. */
    static final Map<Integer, Basis> LAST_BASES = new ConcurrentHashMap<>();
    final long senderId = LAST_ID.incrementAndGet();
    final GroupClient client;
    final int group;
    final boolean ownsOutbox;
    final List<Basis> bases = new CopyOnWriteArrayList<>();

    Sender(String name, int group, boolean ownsOutbox) {
      client = connectClient(name, group);
      this.group = group;
      this.ownsOutbox = ownsOutbox;
    }

    void sendMessage() {
      long id = LAST_ID.incrementAndGet(), invokeMicros = System.nanoTime() / 1000;
      Basis basis = !bases.isEmpty() && RANDOM.nextInt(3) == 0 ? bases.get(Math.max(0, bases.size() - 1 - RANDOM.nextInt(RANDOM.nextBoolean() ? 2 : 200))) : null;
      Basis groupBasis = LAST_BASES.get(group);
      basis = groupBasis != null && RANDOM.nextInt(6) == 0 ? groupBasis : basis;
      SendOptions options = RANDOM.nextInt(4) == 0
          ? SendOptions.DEFAULT.withExpiry(java.time.Duration.ofSeconds(90)).withTimeout(java.time.Duration.ofSeconds(100)) : SendOptions.DEFAULT;
      options = basis == null ? options : options.withBasis(basis.position);
      int percent = RANDOM.nextInt(100);
      String kind = !hasTimers || percent < 10 ? "multicast" : ownsOutbox ? "send" : percent < 15 ? "reject" : percent < 35 ? "cancel" : "set";
      String key = RANDOM.nextInt(50) == 0 ? "p" : "k" + RANDOM.nextInt(RANDOM.nextBoolean() ? 8 : 1000);
      long delayMicros = RANDOM.nextLong(new long[] {1000, 50_000, 2_000_000, 30_000_000}[RANDOM.nextInt(4)]);
      byte[] payload = (id + " " + kind + " " + key + " " + delayMicros).getBytes(StandardCharsets.US_ASCII);
      writeLine("invoke", group, id, senderId, basis == null ? 0 : basis.id, kind);
      (kind.equals("multicast") ? client.multicast(payload, options) : client.update(payload, options)).whenComplete((result, failure) -> {
        if (failure == null) {
          MessagePosition position = result.position();
          writeLine("result", group, id, "ok", position.logIndex(), position.timestampMicros(), position.historyNumber());
          bases.add(new Basis(id, position));
          if (RANDOM.nextInt(40) == 0) {
            LAST_BASES.put(group, new Basis(id, position));
          }
        } else {
          Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
          boolean isUnsent = cause instanceof RequestTimeoutException timeout && !timeout.wasSent();
          writeLine("result", group, id, isUnsent ? "Unsent" : cause.getClass().getSimpleName(), cause.getMessage());
        }
      });
    }
  }

  public static void main(String[] arguments) throws Exception {
    directory = Path.of(arguments[0]);
    int groupCount = Integer.parseInt(arguments[1]), index = Integer.parseInt(arguments[4]);
    output = new PrintWriter(Files.newBufferedWriter(Path.of(arguments[2])));
    hasTimers = Boolean.parseBoolean(arguments[3]);
    LAST_ID.set((index + 1) * 100_000_000L);
    runtime = ClientRuntime.start(2);
    List<StreamId> streams = hasTimers ? List.of(StreamId.GROUP, StreamId.ROLE) : List.of(StreamId.GROUP);
    for (int group = 0; group < groupCount; group++) {
      for (StreamId stream : streams) {
        new Follower("continuous", "console-" + (3 * index), group, stream, 0).startSubscription();
        new Follower("resuming", "console-" + (3 * index + 1), group, stream, 2000).startSubscription();
        new Follower("absent", "console-" + (3 * index + 2), group, stream, 60_000).startSubscription();
      }
      new Follower("slow", "console-" + (3 * index + 2), group, StreamId.GROUP, 0).startSubscription();
      for (int number = 0; number < 4; number++) {
        String name = "substation-" + ((4 * index + number) * groupCount + group);
        Sender sender = new Sender(name, group, number < 2);
        if (hasTimers && number < 2) {
          new Follower(number == 0 ? "continuous" : "resuming", name, group, StreamId.OUTBOX, 3000 * number).startSubscription();
        }
        SCHEDULER.scheduleWithFixedDelay(() -> { if (isRunning) sender.sendMessage(); }, 0, number == 3 ? 60 : 300, TimeUnit.MILLISECONDS);
      }
    }
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
    input.readLine();
    isRunning = false;
    writeLine("drain");
    Thread.sleep(22_000);
    for (int group = 0; group < groupCount; group++) {
      for (StreamId stream : streams) {
        new Follower("final", "console-" + (3 * index), group, stream, 0).startSubscription();
      }
    }
    Thread.sleep(8000);
    synchronized (BranchRecorder.class) {
      writeLine("end");
      output.close();
      Runtime.getRuntime().halt(0);
    }
  }
}
