package io.gridcast.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridcast.api.Transaction;
import io.gridcast.cli.GridcastCommand;
import io.gridcast.grid.client.FleetClient;
import io.gridcast.grid.client.FleetCursor;
import io.gridcast.grid.client.FleetSelection;
import io.gridcast.grid.message.PointFilter;
import io.gridcast.json.EventJson;
import io.gridcast.json.JsonFields;
import io.gridcast.json.JsonText;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.Fork;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The promises of a stream, through each interface that follows one. */
class StreamInterfacesTest extends FleetFixture {
  private static final String LIVE = "application_event";
  private static final long LIFETIME_MILLIS = 2000;

  enum Interface {
    GROUP_CLIENT,
    FLEET_CLIENT,
    WATCH_GROUPS,
    SERVE
  }

  private final BlockingQueue<JsonNode> lines = new LinkedBlockingQueue<>();

  /** They are kept apart, since a slow machine can cause them in any test. */
  private final BlockingQueue<String> reachabilityChanges = new LinkedBlockingQueue<>();

  /** The consumer blocks after each line until this completes. */
  private final CompletableFuture<Void> resumption = new CompletableFuture<>();

  private volatile int maxLineLength;

  @AfterEach
  void resumeConsumer() {
    resumption.complete(null);
  }

  @ParameterizedTest
  @EnumSource
  void eventThatExpiresBehindASlowConsumerIsNotLive(Interface type) throws Exception {
    emitEvents(1, Transaction.NO_EXPIRY, 1);
    startFollower(type, true, null);
    assertThat(takeType()).isEqualTo(LIVE);
    // The last event must not fit into a pipe's write, or into the socket buffers.
    int count = type == Interface.SERVE ? 40 : 3;
    emitEvents(count, callGroup(group::getCellMicros) + LIFETIME_MILLIS * 1000, 60_000);

    Thread.sleep(LIFETIME_MILLIS + 200);
    resumeConsumer();

    assertThat(takeTypes(count)).endsWith("expired");
  }

  @ParameterizedTest
  @EnumSource
  void reportsDroppedEventsAndDeliversEachOtherOnce(Interface type) throws Exception {
    emitEvents(1, Transaction.NO_EXPIRY, 1);
    resumeConsumer();
    startFollower(type, true, null);
    assertThat(takeType()).isEqualTo(LIVE);

    runInGroup(
        () -> {
          group.firstSequence = 4;
          group.emitEvents(4);
        });

    assertThat(takeSummaries(3)).containsExactly("gap 2", LIVE + " 4", LIVE + " 5");
  }

  @ParameterizedTest
  @EnumSource
  void reportsAGapThatNoEventFollows(Interface type) throws Exception {
    emitEvents(1, Transaction.NO_EXPIRY, 1);
    resumeConsumer();
    startFollower(type, true, null);
    assertThat(takeType()).isEqualTo(LIVE);

    runInGroup(
        () -> {
          group.firstSequence = 4;
          group.emitEvents(2);
        });

    assertThat(takeSummaries(1)).containsExactly("gap 2");
  }

  @ParameterizedTest
  @EnumSource
  void resumesExactlyAfterItsCursor(Interface type) throws Exception {
    emitEvents(3, Transaction.NO_EXPIRY, 1);
    Event first = callGroup(() -> group.events.get(0));
    CompletableFuture<StreamCursor> saved = new CompletableFuture<>();
    try (GroupClient client = runtime.connect(bundle, 0)) {
      client.subscribe(
          StreamId.ROLE,
          StreamStart.OLDEST,
          new EventListener() {
            @Override
            public void onStart(StreamCursor start) {
              saved.complete(start.advancePast(first));
            }

            @Override
            public void onEvent(Event event) {}
          });
      saved.join();
    }
    resumeConsumer();

    startFollower(
        type,
        false,
        type == Interface.GROUP_CLIENT
            ? saved.join().toString()
            : FleetCursor.ofStream(saved.join()).toString());

    assertThat(takeSummaries(2)).containsExactly(LIVE + " 2", LIVE + " 3");
  }

  @ParameterizedTest
  @EnumSource
  void reportsARestoreAndContinuesAtTheOldestEvent(Interface type) throws Exception {
    runInGroup(() -> group.logIndex++);
    emitEvents(1, Transaction.NO_EXPIRY, 1);
    resumeConsumer();
    startFollower(type, true, null);
    assertThat(takeType()).isEqualTo(LIVE);

    runInGroup(
        () -> {
          group.linkListeners.values().forEach(ScriptedReplica::disconnect);
          group.forks.add(new Fork(0, group.getCellMicros()));
          group.events.clear();
          group.logIndex += 100;
          group.emitEvents(2);
        });

    assertThat(takeSummaries(3)).containsExactly("history_change null", LIVE + " 1", LIVE + " 2");
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "GROUP_CLIENT")
  void resumingWithoutAPositionOfTheGroupReportsAGap(Interface type) throws Exception {
    BlockingQueue<FleetCursor> cursors = new LinkedBlockingQueue<>();
    createFleet(fleetBundle)
        .subscribe(
            new FleetSelection(StreamId.ROLE, Set.of(1), PointFilter.ALL, false, true),
            FleetCursor.START,
            (event, cursor) -> cursors.add(cursor));
    emitEvents(1, Transaction.NO_EXPIRY, 1);
    resumeConsumer();

    startFollower(type, false, takeElement(cursors).toString());

    assertThat(takeType()).isEqualTo("gap");
    emitEvents(1, Transaction.NO_EXPIRY, 1);
    assertThat(takeType()).isEqualTo(LIVE);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "GROUP_CLIENT")
  void groupThatKeepsItsLinksButCommitsNothingIsUnreachable(Interface type) throws Exception {
    emitEvents(1, Transaction.NO_EXPIRY, 1);
    resumeConsumer();
    startFollower(type, true, null);
    assertThat(takeType()).isEqualTo(LIVE);

    runInGroup(() -> group.isCommitting = false);
    Thread.sleep(1500); // An earlier event arrives while the probe is unanswered.
    emitEvents(1, Transaction.NO_EXPIRY, 1);
    assertThat(reachabilityChanges.poll(10, TimeUnit.SECONDS)).isEqualTo("unreachable");
    runInGroup(() -> group.isCommitting = true);
    assertThat(takeElement(reachabilityChanges)).isEqualTo("reachable");
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "GROUP_CLIENT")
  void backlogNeitherHidesNorEndsAnOutage(Interface type) throws Exception {
    emitEvents(1, Transaction.NO_EXPIRY, 1);
    resumeConsumer();
    startFollower(type, true, null);
    assertThat(takeType()).isEqualTo(LIVE);
    runInGroup(() -> group.isCommitting = false);

    assertThat(pollChangeDuringBacklog(100)).isEqualTo("unreachable");
    assertThat(pollChangeDuringBacklog(10)).isNull();
  }

  @Test
  void replyThatWaitsBehindABacklogIsNoOutage() throws Exception {
    emitEvents(1, Transaction.NO_EXPIRY, 1);
    resumeConsumer();
    startFollower(Interface.FLEET_CLIENT, true, null);
    assertThat(takeType()).isEqualTo(LIVE);
    runInGroup(() -> group.linkListeners.values().forEach(this::delayAnswers));

    assertThat(pollChangeDuringBacklog(50)).isNull();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "GROUP_CLIENT")
  void groupThatStartsLateGivesExactlyTheEventsSinceTheSubscription(Interface type)
      throws Exception {
    emitEvents(50, Transaction.NO_EXPIRY, 1);
    runInGroup(
        () -> {
          group.cellOffsetMicros += 60_000_000;
          group.isCommitting = false;
        });
    resumeConsumer();
    startFollower(type, false, null);
    waitForSubmission();

    Thread.sleep(500);
    emitEvents(2, Transaction.NO_EXPIRY, 1);
    runInGroup(() -> group.isCommitting = true);
    Thread.sleep(1000);
    emitEvents(1, Transaction.NO_EXPIRY, 1);

    assertThat(takeSummaries(3)).containsExactly(LIVE + " 51", LIVE + " 52", LIVE + " 53");
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "GROUP_CLIENT")
  void resumedStreamEndsTheOutageOfItsCursorOnceTheGroupAnswers(Interface type) throws Exception {
    runInGroup(() -> group.isCommitting = false);
    BlockingQueue<FleetCursor> cursors = new LinkedBlockingQueue<>();
    Subscription first =
        createFleet(bundle)
            .subscribe(
                new FleetSelection(StreamId.ROLE, Set.of(), PointFilter.ALL, false, true),
                FleetCursor.START,
                (event, cursor) -> cursors.add(cursor));
    String outageCursor = takeElement(cursors).toString();
    first.close();
    resumeConsumer();

    startFollower(type, true, outageCursor);
    assertThat(reachabilityChanges.poll(1, TimeUnit.SECONDS)).isNotEqualTo("reachable");
    runInGroup(() -> group.isCommitting = true);

    String change = takeElement(reachabilityChanges);
    // A slow machine reports the outage again first.
    assertThat(change.equals("unreachable") ? takeElement(reachabilityChanges) : change)
        .isEqualTo("reachable");
  }

  /** The subscriptions of one client share the group's probe. */
  @Test
  void answerBeforeTheResumptionEndsNoOutage() throws Exception {
    FleetClient fleet = createFleet(bundle);
    FleetSelection selection =
        new FleetSelection(StreamId.ROLE, Set.of(), PointFilter.ALL, false, true);
    fleet.probeGroup(0).join();
    runInGroup(() -> group.isCommitting = false);
    BlockingQueue<FleetCursor> cursors = new LinkedBlockingQueue<>();
    createFleet(bundle)
        .subscribe(selection, FleetCursor.START, (event, cursor) -> cursors.add(cursor));
    FleetCursor outageCursor = takeElement(cursors);
    runInGroup(() -> group.isSigning = false);

    fleet.subscribe(
        selection,
        outageCursor,
        (event, cursor) -> consumeLine(EventJson.putFleetEvent(JsonText.createObject(), event)));

    assertThat(reachabilityChanges.poll(1, TimeUnit.SECONDS)).isNotEqualTo("reachable");
    runInGroup(
        () -> {
          group.isSigning = true;
          group.isCommitting = true;
        });
    String change = takeElement(reachabilityChanges);
    assertThat(change.equals("unreachable") ? takeElement(reachabilityChanges) : change)
        .isEqualTo("reachable");
  }

  @Test
  void firstIdOfAStreamPrecedesItsStartAndResumesWithAGap() throws Exception {
    String firstLine;
    try (BufferedReader reader = openReader(createRequest("events?stream=alarms"))) {
      firstLine = reader.readLine();
    }
    assertThat(firstLine).startsWith("id: ");
    emitEvents(1, Transaction.NO_EXPIRY, 1);

    startFollower(Interface.SERVE, false, firstLine.substring("id: ".length()));

    assertThat(takeType()).isEqualTo("gap");
  }

  @Test
  void watchThatEndsBeforeItsFirstLineResumesWithAGap() throws Exception {
    runInGroup(() -> group.isCommitting = false);
    Thread first = startWatch("now", "");
    waitForSubmission();
    first.interrupt();
    first.join();
    emitEvents(1, Transaction.NO_EXPIRY, 1);
    runInGroup(
        () -> {
          group.cellOffsetMicros += 60_000_000;
          group.isCommitting = true;
        });

    startWatch("now", Files.readString(directory.resolve("cursor")));

    assertThat(takeType()).isEqualTo("gap");
  }

  @Test
  void streamDisablesProxyBuffering() throws Exception {
    HttpURLConnection request = createRequest("events");
    addResource(request::disconnect);

    assertThat(request.getHeaderField("X-Accel-Buffering")).isEqualTo("no");
  }

  @Test
  void backlogHasNoLineOf64KiB() throws Exception {
    emitEvents(1000, Transaction.NO_EXPIRY, 1000);
    startFollower(Interface.SERVE, true, null);
    takeType();

    Thread.sleep(1000);
    resumeConsumer();

    assertThat(takeTypes(999)).containsOnly(LIVE);
    assertThat(maxLineLength).isLessThan(64 * 1024);
  }

  @Test
  void revokedBundleIsUnreachableAndGetsNoStream() throws Exception {
    waitForResponse("groups", 200, "\"reachable\":true");

    runInGroup(() -> group.isRevoked = true);

    assertThat(waitForResponse("groups", 503, "revoked")).contains("\"reachable\":false");
    waitForResponse("events", 403, "revoked");
  }

  private void waitForSubmission() throws InterruptedException {
    while (callGroup(
        () ->
            group.linkListeners.values().stream()
                .allMatch(link -> link.countFrames(ClientFrame.Submit.class) == 0))) {
      Thread.sleep(10);
    }
  }

  /** Repeats the request, since the service waits only briefly for the group. */
  private String waitForResponse(String path, int status, String text) throws Exception {
    while (true) {
      HttpURLConnection request = createRequest(path);
      if (request.getResponseCode() == status) {
        InputStream input = status == 200 ? request.getInputStream() : request.getErrorStream();
        String body = new String(input.readAllBytes(), UTF_8);
        if (body.contains(text)) {
          return body;
        }
      }
      request.disconnect();
      Thread.sleep(50);
    }
  }

  /** Delays replies and pongs by 3 s, as the events before them on a slow link do. */
  private void delayAnswers(ScriptedReplica replica) {
    replica.outputFilter =
        frame -> {
          if (frame instanceof ReplicaFrame.Reply || frame instanceof ReplicaFrame.Pong) {
            group.scheduler.schedule(3 * ScriptedGroup.SECOND, () -> replica.injectFrame(frame));
            return null;
          }
          return frame;
        };
  }

  /** Sends an event that is a minute old every 100 ms, until the reachability changes. */
  private String pollChangeDuringBacklog(int maxEventCount) throws InterruptedException {
    String change = null;
    for (int count = 0; count < maxEventCount && change == null; count++) {
      runInGroup(
          () -> {
            group.cellOffsetMicros -= 60_000_000;
            group.emitEvents(1);
            group.cellOffsetMicros += 60_000_000;
          });
      change = reachabilityChanges.poll(100, TimeUnit.MILLISECONDS);
    }
    return change;
  }

  private void emitEvents(int count, long expiryMicros, int payloadBytes) {
    runInGroup(
        () -> {
          for (int index = 0; index < count; index++) {
            group.emitEvent(Event.Kind.APPLICATION, expiryMicros, new byte[payloadBytes]);
          }
        });
  }

  private void startFollower(Interface type, boolean startsAtOldest, String cursor)
      throws IOException {
    String start = startsAtOldest ? "oldest" : "now";
    switch (type) {
      case GROUP_CLIENT ->
          runtime
              .connect(bundle, 0)
              .subscribe(
                  StreamId.ROLE,
                  cursor == null ? StreamStart.OLDEST : StreamStart.at(StreamCursor.parse(cursor)),
                  new Listener());
      case FLEET_CLIENT ->
          createFleet(bundle)
              .subscribe(
                  new FleetSelection(
                      StreamId.ROLE, Set.of(), PointFilter.ALL, false, startsAtOldest),
                  cursor == null ? FleetCursor.START : FleetCursor.parse(cursor),
                  (event, next) ->
                      consumeLine(EventJson.putFleetEvent(JsonText.createObject(), event)));
      case WATCH_GROUPS -> startWatch(start, cursor);
      case SERVE -> {
        HttpURLConnection request = createRequest("events?stream=alarms&from=" + start);
        request.setRequestProperty("Last-Event-ID", cursor == null ? "" : cursor);
        startTask(() -> readMessages(request));
      }
    }
  }

  private Thread startWatch(String start, String cursor) throws IOException {
    List<String> words =
        new ArrayList<>(List.of("watch", "--groups=all", "--stream=alarms", "--from=" + start));
    words.add("--bundle=" + writeBundle(bundle));
    if (cursor != null) {
      Path file = Files.writeString(directory.resolve("cursor"), cursor);
      words.add("--cursor=" + file);
    }
    String[] arguments = words.toArray(String[]::new);
    Writer output =
        new Writer() {
          @Override
          public void write(char[] text, int offset, int length) {
            new String(text, offset, length)
                .lines()
                .forEach(line -> consumeLine(JsonFields.parseJson(line)));
          }

          @Override
          public void flush() {}

          @Override
          public void close() {}
        };
    Thread thread =
        startTask(
            () ->
                GridcastCommand.createCommandLine(arguments)
                    .setOut(new PrintWriter(output))
                    .setErr(new PrintWriter(Writer.nullWriter()))
                    .execute(arguments));
    addResource(
        () -> {
          thread.interrupt();
          thread.join();
        });
    return thread;
  }

  private int readMessages(HttpURLConnection request) throws IOException {
    try (BufferedReader reader = openReader(request)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        maxLineLength = Math.max(maxLineLength, line.length());
        if (line.startsWith("data:")) {
          JsonFields.parseJson(line.substring("data:".length())).forEach(this::consumeLine);
        }
      }
    }
    return 0;
  }

  private static BufferedReader openReader(HttpURLConnection request) throws IOException {
    return new BufferedReader(new InputStreamReader(request.getInputStream(), UTF_8));
  }

  private static Thread startTask(Callable<Integer> task) {
    Thread thread = new Thread(new FutureTask<>(task));
    thread.start();
    return thread;
  }

  private void consumeLine(JsonNode line) {
    String type = line.get("type").asText();
    if (type.endsWith("reachable")) {
      reachabilityChanges.add(type);
    } else {
      lines.add(line);
      resumption.join();
    }
  }

  private String takeType() throws InterruptedException {
    return takeElement(lines).get("type").asText();
  }

  /** Returns the type and the sequence number of each line. */
  private List<String> takeSummaries(int count) throws InterruptedException {
    List<String> summaries = new ArrayList<>();
    while (summaries.size() < count) {
      JsonNode line = takeElement(lines);
      summaries.add(line.get("type").asText() + " " + line.get("sequence"));
    }
    return summaries;
  }

  private List<String> takeTypes(int count) throws InterruptedException {
    List<String> types = new ArrayList<>();
    while (types.size() < count) {
      types.add(takeType());
    }
    return types;
  }

  private final class Listener implements EventListener {
    @Override
    public void onEvent(Event event) {
      consumeLine(EventJson.putEvent(JsonText.createObject(), event, false));
    }

    @Override
    public void onExpired(Event event) {
      consumeLine(EventJson.putEvent(JsonText.createObject(), event, true));
    }

    @Override
    public void onHistoryChange(StreamCursor start) {
      consumeLine(JsonText.createObject().put("type", "history_change"));
    }

    @Override
    public void onGap(long firstMissing, long nextSequence) {
      consumeLine(EventJson.putGap(JsonText.createObject(), firstMissing, nextSequence));
    }
  }
}
