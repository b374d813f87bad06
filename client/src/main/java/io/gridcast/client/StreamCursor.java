package io.gridcast.client;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.client.internal.lease.GroupLog;
import io.gridcast.client.internal.stream.Lineage;
import io.gridcast.client.internal.stream.StreamProgress;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.HistoryId;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A position in one stream of one history. Save {@link #toString}, and resume with {@link #parse}
 * and {@link StreamStart#at(StreamCursor)}. It is no record, since a public constructor would allow
 * a position without the timestamp and the log entry that detect a restore.
 */
public final class StreamCursor {
  public static final long NO_TIMESTAMP = 0;

  /** The {@code maxPreviousMicros} of an earlier release's cursor that has no timestamp. */
  public static final long BEFORE_UPGRADE = Long.MAX_VALUE;

  private static final Pattern FORMAT =
      Pattern.compile(
          "v[12]/([0-9a-f]{16})/([0-9a-f]{16})/(\\d+)/([a-z]+)-(\\d+)/([A-Z]+)/(\\d+)/(\\d+)"
              + "(?:/(\\d+)/(\\d+)/(\\d+)/(\\d+))?");

  private final String deployment;
  private final HistoryId historyId;
  private final int group;
  private final ClientId client;
  private final StreamId stream;
  private final long nextSequence;
  private final long maxPreviousMicros;
  private final long firstSequence;
  private final BranchPosition lastEntry;

  /**
   * That of the listener whose start this cursor derives from. It is neither saved nor compared.
   */
  private final @Nullable StreamProgress progress;

  private StreamCursor(
      String deployment,
      HistoryId historyId,
      int group,
      ClientId client,
      StreamId stream,
      long nextSequence,
      long maxPreviousMicros,
      long firstSequence,
      BranchPosition lastEntry,
      @Nullable StreamProgress progress) {
    this.deployment = deployment;
    this.historyId = historyId;
    this.group = group;
    this.client = client;
    this.stream = stream;
    this.nextSequence = nextSequence;
    this.maxPreviousMicros = maxPreviousMicros;
    this.firstSequence = firstSequence;
    this.lastEntry = lastEntry;
    this.progress = progress;
  }

  /** The result detects no restore until it has a timestamp and a log entry. */
  public static StreamCursor create(
      GroupAccess access, HistoryId historyId, StreamId stream, long nextSequence) {
    return new StreamCursor(
        access.getDeploymentId(),
        historyId,
        access.getGroup(),
        access.credential().client(),
        stream,
        nextSequence,
        NO_TIMESTAMP,
        nextSequence,
        BranchPosition.START,
        null);
  }

  /**
   * Reads the result of {@link #toString}, also that of an earlier release.
   *
   * @throws IllegalArgumentException if {@code text} has another format
   */
  public static StreamCursor parse(String text) {
    Matcher fields = FORMAT.matcher(text.strip());
    boolean isVersion1 = text.strip().startsWith("v1");
    if (!fields.matches() || isVersion1 != (fields.group(9) == null)) {
      throw new IllegalArgumentException("text=" + text + " is not a stream cursor");
    }
    long previousMicros = Long.parseLong(fields.group(8));
    return new StreamCursor(
        fields.group(1),
        HistoryId.parseHex(fields.group(2)),
        Integer.parseInt(fields.group(3)),
        new ClientId(
            Role.valueOf(fields.group(4).toUpperCase(Locale.ROOT)),
            Integer.parseInt(fields.group(5))),
        StreamId.valueOf(fields.group(6)),
        Long.parseLong(fields.group(7)),
        isVersion1 && previousMicros == NO_TIMESTAMP ? BEFORE_UPGRADE : previousMicros,
        Long.parseLong(fields.group(isVersion1 ? 7 : 9)),
        isVersion1
            ? BranchPosition.START
            : new BranchPosition(
                Long.parseLong(fields.group(10)),
                Long.parseLong(fields.group(11)),
                Long.parseLong(fields.group(12))),
        null);
  }

  /** Returns the {@link GroupAccess#getDeploymentId} of the subscriber. */
  public String deployment() {
    return deployment;
  }

  public HistoryId historyId() {
    return historyId;
  }

  public int group() {
    return group;
  }

  public ClientId client() {
    return client;
  }

  public StreamId stream() {
    return stream;
  }

  /** Returns the sequence number after that of the last handled event. */
  public long nextSequence() {
    return nextSequence;
  }

  /**
   * Returns an upper bound on the timestamp of the event before {@link #nextSequence}, or {@link
   * #NO_TIMESTAMP}. A later event has reused that sequence number.
   */
  public long maxPreviousMicros() {
    return maxPreviousMicros;
  }

  /**
   * Returns the sequence number from which all events up to {@code nextSequence - 1} were handled.
   */
  public long firstSequence() {
    return firstSequence;
  }

  /**
   * Returns the log entry that this position depends on, which a restore or a replay may withdraw.
   */
  public BranchPosition lastEntry() {
    return lastEntry;
  }

  /** Returns the position after {@code event}. */
  public StreamCursor advancePast(Event event) {
    StreamProgress source = progress != null ? progress : StreamProgress.findCurrent(this);
    return advancePast(event, source == null ? Lineage.UNKNOWN : source.getLineage());
  }

  /** Returns the position after {@code event}, which was read on {@code lineage}. */
  public StreamCursor advancePast(Event event, Lineage lineage) {
    return withPosition(event.sequence() + 1, event.timestampMicros())
        .withLastEntry(
            lineage.resolveEntry(
                new BranchPosition(
                    lastEntry.branchMicros(), event.logIndex(), event.timestampMicros())));
  }

  /**
   * Returns an earlier position, or one that a listener has reached, such as the end of a gap. That
   * is the listener which was given this cursor as its start, or the one that makes this call.
   *
   * @throws IllegalArgumentException for any other, which could not detect a restore
   */
  public StreamCursor withNextSequence(long value) {
    StreamCursor bound = findUpperBound(value);
    if (bound != null) {
      return createCopy(
          value, bound.maxPreviousMicros, Math.min(firstSequence, value), bound.lastEntry);
    }
    StreamProgress current = StreamProgress.findCurrent(this);
    StreamCursor reached = current == null ? null : current.findPosition(value);
    if (reached == null) {
      throw new IllegalArgumentException(
          "nextSequence="
              + value
              + " was not reached by the calling listener, or by one that got this cursor in onStart"
              + " or onHistoryChange; use advancePast(event), or StreamStart.at(sequence) for a"
              + " number of any history");
    }
    // That listener may have started after this cursor, and skipped the events in between.
    long first = Math.min(value, Math.max(firstSequence, reached.firstSequence));
    return createCopy(value, reached.maxPreviousMicros, first, reached.lastEntry);
  }

  /**
   * Returns the position after an event whose time is at most {@code timestampMicros}. With {@link
   * #NO_TIMESTAMP} it equals {@link #withNextSequence}.
   */
  public StreamCursor withPosition(long sequence, long timestampMicros) {
    if (timestampMicros == NO_TIMESTAMP) {
      return withNextSequence(sequence);
    }
    StreamCursor bound = findUpperBound(sequence);
    return createCopy(
        sequence,
        timestampMicros,
        Math.min(firstSequence, sequence),
        bound != null ? bound.lastEntry : lastEntry.withoutAncestor());
  }

  /** Returns this position for a subscriber that has skipped the event before {@code value}. */
  public StreamCursor withFirstSequence(long value) {
    return createCopy(nextSequence, maxPreviousMicros, value, lastEntry);
  }

  public StreamCursor withLastEntry(BranchPosition value) {
    return createCopy(nextSequence, maxPreviousMicros, firstSequence, value);
  }

  /** Returns this position as one that was read in the history and on the branch of {@code end}. */
  public StreamCursor withBranchOf(StreamCursor end) {
    return end.withProgress(progress)
        .createCopy(
            nextSequence,
            maxPreviousMicros,
            firstSequence,
            lastEntry.withBranch(end.lastEntry.branchMicros()));
  }

  public StreamCursor withProgress(@Nullable StreamProgress value) {
    return new StreamCursor(
        deployment,
        historyId,
        group,
        client,
        stream,
        nextSequence,
        maxPreviousMicros,
        firstSequence,
        lastEntry,
        value);
  }

  /** Returns why {@code end} is a position of another stream, in any history, or null. */
  public @Nullable String findStreamMismatch(StreamCursor end) {
    if (!deployment.equals(end.deployment)) {
      return describeMismatch("deployment", deployment, end.deployment);
    }
    if (group != end.group) {
      return describeMismatch("group", group, end.group);
    }
    if (stream != end.stream) {
      return describeMismatch("stream", stream, end.stream);
    }
    boolean isSameStream =
        switch (stream) {
          case OUTBOX -> client.equals(end.client);
          case ROLE -> client.role() == end.client.role();
          case GROUP -> true;
        };
    return isSameStream ? null : describeMismatch("client", client, end.client);
  }

  /**
   * Returns why this is no position of the stream that ends at {@code end}, or null if it is one.
   */
  public @Nullable String findMismatch(StreamCursor end, GroupLog log) {
    String streamMismatch = findStreamMismatch(end);
    List<Fork> forks = log.getForks();
    BranchPosition entry =
        hasAncestor() && lastEntry.isWithdrawn(forks)
            ? lastEntry.withBranch(lastEntry.timestampMicros())
            : lastEntry;
    boolean isInherited = log.isInherited(historyId, entry);
    String restore = log.describeRestore(historyId, isInherited);
    if (streamMismatch != null) {
      return restore == null || deployment.equals(end.deployment)
          ? streamMismatch
          : streamMismatch + ": the keys are new, and " + restore;
    }
    if (!historyId.equals(end.historyId) && !isInherited) {
      return describeMismatch("history", historyId, end.historyId)
          + ": "
          + (restore == null ? "a format or a forced cold start has replaced its stream" : restore);
    }
    if (entry.isWithdrawn(forks, end.lastEntry)
        || !(isInherited || log.isOfCurrentHistory(entry))) {
      return "the cursor follows logIndex="
          + lastEntry.logIndex()
          + ", which a restore from backups or a replay has withdrawn"
          + (forks.size() == Fork.MAX_COUNT
              ? ", or which precedes the group's last " + Fork.MAX_COUNT + " cold starts"
              : "");
    }
    return nextSequence <= end.nextSequence
        ? null
        : "sequence="
            + nextSequence
            + " is past the end of stream="
            + stream
            + ", whose next sequence is "
            + end.nextSequence;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StreamCursor cursor
        && nextSequence == cursor.nextSequence
        && toString().equals(cursor.toString());
  }

  @Override
  public int hashCode() {
    return toString().hashCode();
  }

  @Override
  public String toString() {
    return "v2/%s/%s/%s/%s/%s/%s/%s/%s/%s/%s/%s"
        .formatted(
            deployment,
            historyId,
            group,
            client,
            stream,
            nextSequence,
            maxPreviousMicros,
            firstSequence,
            lastEntry.branchMicros(),
            lastEntry.logIndex(),
            lastEntry.timestampMicros());
  }

  /**
   * Returns whether the entry's time may be the id of an ancestor; see {@link Lineage}. An event's
   * own time is none, even if a branch began then, since a later branch may have replayed it.
   */
  private boolean hasAncestor() {
    return lastEntry.logIndex() > 0
        && lastEntry.timestampMicros() < lastEntry.branchMicros()
        && lastEntry.timestampMicros() != maxPreviousMicros;
  }

  private StreamCursor createCopy(
      long next, long previousMicros, long first, BranchPosition entry) {
    return new StreamCursor(
        deployment, historyId, group, client, stream, next, previousMicros, first, entry, progress);
  }

  /**
   * Returns a position at or after {@code sequence} whose time and log entry are known, or null.
   */
  private @Nullable StreamCursor findUpperBound(long sequence) {
    if (sequence <= nextSequence) {
      return this;
    }
    return progress == null ? null : progress.findPosition(sequence);
  }

  private static String describeMismatch(String name, Object actual, Object expected) {
    return "the cursor has " + name + "=" + actual + ", expected " + expected;
  }
}
