package io.gridcast.cli.grid;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.client.GroupClient;
import io.gridcast.client.HistoryChangedException;
import io.gridcast.client.InvalidCursorException;
import io.gridcast.client.StreamCursor;
import io.gridcast.client.StreamStart;
import io.gridcast.client.Subscription;
import io.gridcast.grid.client.FleetSelection;
import io.gridcast.json.SelectionParser;
import io.gridcast.json.StreamName;
import io.gridcast.json.Values;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Prints one of a client's streams. */
@CommandLine.Command(
    name = "watch",
    description = {
      "Print a stream of a group as JSON Lines, until interrupted.",
      "A console (default: 0) follows all messages and views; a substation follows its commands.",
      "A console with --substation S skips the events of other substations.",
      "With --groups it follows many groups with one cursor, and each line names its group."
    })
public final class WatchCommand extends GridSubcommand {
  @Option(
      names = "--stream",
      paramLabel = "STREAM",
      description = "group, alarms, or outbox (a substation's commands or a console's results).")
  private @Nullable String streamName;

  @Option(
      names = "--from",
      paramLabel = "START",
      description =
          "oldest, now, or a sequence number. Default: oldest for an outbox, otherwise now.")
  private @Nullable String start;

  @Option(
      names = "--cursor",
      paramLabel = "FILE",
      description = "Save the position in FILE, and resume from it if it exists.")
  private @Nullable Path cursorPath;

  @Option(
      names = "--topic",
      paramLabel = "TOPIC",
      description = "Skip the events of other topics. The grid application's is grid.")
  private @Nullable String topic;

  @Option(names = "--count", paramLabel = "N", description = "Exit after N lines.")
  private @Nullable Long maxLineCount;

  @Option(names = "--acknowledge", description = "Remove each printed event from the outbox.")
  private boolean acknowledge;

  @Option(
      names = "--groups",
      paramLabel = "GROUPS",
      description =
          "As a console, follow these groups: all, or numbers such as 0,3. --snapshot, --substations and --point imply all.")
  private @Nullable String groups;

  @Option(names = "--snapshot", description = "Print each point's state before its changes.")
  private boolean hasSnapshot;

  @Option(
      names = "--substations",
      paramLabel = "S,...",
      description = "Have the replicas send only these substations' events.")
  private List<String> substations = new ArrayList<>();

  @Option(
      names = "--point",
      paramLabel = "POINT",
      description = "Have the replicas omit the events of other points. It can be repeated.")
  private List<String> points = new ArrayList<>();

  @Option(
      names = "--exact-name",
      description = "Accept a --point that could be a list or range, such as 1-5.")
  private boolean isExactName;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (maxLineCount != null && maxLineCount < 1) {
      throw new IllegalArgumentException("--count=" + maxLineCount + " must be at least 1");
    }
    if (groups != null || hasSnapshot || !substations.isEmpty() || !points.isEmpty()) {
      followFleet();
      return 0;
    }
    try (Connection connection = client.connectAsAnyClient()) {
      GroupClient group = connection.getGroupClient();
      StreamId stream = chooseStream(group.getClientId());
      CursorFile cursor =
          cursorPath == null ? null : new CursorFile(cursorPath, connection.getAccess(), stream);
      Optional<StreamCursor> saved = cursor == null ? Optional.empty() : cursor.readCursor();
      StreamStart position = saved.map(StreamStart::at).orElse(parseStart(stream));
      if (cursor != null) {
        cursor.checkReplaceable();
      }
      waitUntilReady(connection);
      Integer substation = client.findTargetSubstation(connection);
      if (substation != null) {
        connection.requireSubstation(substation); // No group refuses a filter.
      }
      // Between an outbox's pending events lie those that were acknowledged.
      long firstGapSequence =
          stream == StreamId.OUTBOX && position == StreamStart.OLDEST
              ? connection.awaitResult(group.readNextSequence(stream, connection.getSendOptions()))
              : 1;
      List<Long> pendingSequences =
          firstGapSequence == 1
              ? List.of()
              : connection.awaitResult(
                  group.readOutboxSequences(firstGapSequence - 1, connection.getSendOptions()));
      EventPrinter printer =
          new EventPrinter(
              new JsonOutput(getOutput()),
              new EventFilter(
                  topic == null ? null : Values.cleanText(topic),
                  client.findTargetSubstation(connection)),
              maxLineCount == null ? Long.MAX_VALUE : maxLineCount,
              acknowledge,
              firstGapSequence,
              pendingSequences);
      Subscription subscription = group.subscribe(stream, position, printer);
      CompletableFuture<Void> termination =
          subscription.getTermination().whenComplete((result, failure) -> printer.stopPrinting());
      CompletableFuture<Void> acknowledgements = followStream(connection, printer, cursor);
      subscription.close();
      awaitTermination(connection, termination);
      connection.awaitResult(acknowledgements);
      return 0;
    }
  }

  private void followFleet() throws IOException, InterruptedException {
    if (acknowledge || topic != null) {
      throw new IllegalArgumentException(
          "--acknowledge and --topic cannot be combined with --groups, --snapshot, --substations or --point");
    }
    if (client.findSubstation() != null) {
      substations.add(String.valueOf(client.findSubstation()));
    }
    FleetSelection selection =
        SelectionParser.parseSelection(
            streamName,
            groups,
            substations,
            SelectionParser.parsePoints(points, isExactName, "--exact-name"),
            hasSnapshot,
            start);
    new FleetPrinter(this, cursorPath, maxLineCount == null ? Long.MAX_VALUE : maxLineCount)
        .followGroups(client.loadFleetBundle(), selection);
  }

  private void awaitTermination(Connection connection, CompletableFuture<Void> termination)
      throws IOException {
    Throwable cause =
        termination.handle((result, failure) -> failure == null ? null : failure.getCause()).join();
    if (cause instanceof InvalidCursorException || cause instanceof HistoryChangedException) {
      throw new IOException(
          connection.describeFailure(cause)
              + "; to read all that the stream retains, "
              + (cursorPath == null ? "" : "delete " + cursorPath + " and ")
              + "use --from oldest",
          cause);
    }
    connection.awaitResult(termination);
  }

  /**
   * Saves and acknowledges a position only after its lines are flushed, so no event is lost.
   *
   * @return the outcome of the acknowledgements, which is done
   */
  private CompletableFuture<Void> followStream(
      Connection connection, EventPrinter printer, @Nullable CursorFile cursor)
      throws IOException, InterruptedException {
    WatchShutdown shutdown = new WatchShutdown(this, printer);
    WatchAcknowledger acknowledger =
        new WatchAcknowledger(
            connection.getGroupClient(),
            cursor == null ? List.of() : cursor.getUnconfirmedRanges(),
            printer::stopPrinting);
    try {
      StreamCursor saved = null;
      for (EventPrinter.Progress next = printer.awaitProgress(null);
          next != null && !next.position().equals(saved);
          next = printer.awaitProgress(saved)) {
        if ((cursor != null || acknowledge) && getOutput() instanceof StandardOutput output) {
          output.syncFile();
        }
        List<CursorFile.Range> unconfirmed = new ArrayList<>(acknowledger.getUnconfirmedRanges());
        unconfirmed.addAll(next.closedRanges());
        if (cursor != null) {
          cursor.writeCursor(next.position(), unconfirmed);
        }
        if (saved == null) {
          if (acknowledge) {
            acknowledger.acknowledgeEarlier(printer.getStart());
          }
          printNotice(describeSubscription(connection));
        }
        acknowledger.acknowledgeEvents(next.printedEvents(), next.closedRanges());
        saved = next.position();
      }
      CompletableFuture<Void> acknowledgements = acknowledger.finishCalls();
      acknowledgements.exceptionally(failure -> null).join();
      return acknowledgements;
    } finally {
      shutdown.close();
    }
  }

  private String describeSubscription(Connection connection) {
    Integer substation = client.findTargetSubstation(connection);
    return "following group "
        + connection.getAccess().getGroup()
        + " as "
        + connection.getGroupClient().getClientId()
        + (substation == null ? "" : ", skipping all substations but substation-" + substation);
  }

  private StreamId chooseStream(ClientId clientId) {
    boolean isSubstation = clientId.role() == Role.SUBSTATION;
    StreamName defaultStream = isSubstation ? StreamName.OUTBOX : StreamName.GROUP;
    StreamName stream =
        streamName == null
            ? defaultStream
            : Values.parseEnum("--stream", streamName, StreamName.values());
    if (stream == StreamName.ALARMS && clientId.role() != Role.CONSOLE) {
      throw new IllegalArgumentException(
          "--stream=alarms needs a console, not " + clientId + "; use --console C");
    }
    if (acknowledge && stream != StreamName.OUTBOX) {
      throw new IllegalArgumentException("--acknowledge needs --stream outbox");
    }
    if (topic != null && stream == StreamName.GROUP) {
      throw new IllegalArgumentException("--topic needs --stream alarms or outbox");
    }
    return stream.getId();
  }

  private StreamStart parseStart(StreamId stream) {
    if (start == null) {
      return stream == StreamId.OUTBOX ? StreamStart.OLDEST : StreamStart.NOW;
    }
    String text = Values.cleanText(start);
    if (text.matches("[0-9]{1,18}")) {
      return StreamStart.at(Long.parseLong(text));
    }
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "oldest" -> StreamStart.OLDEST;
      case "now" -> StreamStart.NOW;
      default ->
          throw new IllegalArgumentException(
              "--from=" + Values.quoteText(start) + " is not oldest, now or a sequence number");
    };
  }

  private static void waitUntilReady(Connection connection)
      throws IOException, InterruptedException {
    long timeoutMillis = connection.getSendOptions().timeout().toMillis();
    try {
      connection.getGroupClient().whenReady().get(timeoutMillis, TimeUnit.MILLISECONDS);
    } catch (TimeoutException | ExecutionException e) {
      throw new IOException(
          "group "
              + connection.getAccess().getGroup()
              + ": timed out after "
              + timeoutMillis
              + " ms with "
              + connection.getGroupClient().getStatus().connectedMemberCount()
              + " members connected; "
              + Thresholds.QUORUM
              + " and a lease are needed",
          e);
    }
  }
}
