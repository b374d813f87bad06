package io.gridcast.client;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.client.internal.lease.ReleasedPositions;
import io.gridcast.client.internal.stream.CursorAccess;
import io.gridcast.client.internal.stream.StreamProgress;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.HistoryId;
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
          "v[123]/([0-9a-f]{16})/([0-9a-f]{16})/(\\d+)/([a-z]+)-(\\d+)/([A-Z]+)/(\\d+)/(\\d+)"
              + "(?:/(\\d+)/(\\d+)/(\\d+)/(\\d+)(?:/(\\d+))?)?");

  static {
    CursorAccess.install(new CursorInternals());
  }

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
  static StreamCursor create(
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
    if (!fields.matches()
        || isVersion1 != (fields.group(9) == null)
        || text.strip().startsWith("v3") == (fields.group(13) == null)) {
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
        isVersion1 ? BranchPosition.START : parseEntry(fields, previousMicros),
        null);
  }

  private static BranchPosition parseEntry(Matcher fields, long previousMicros) {
    long branchId = Long.parseLong(fields.group(10));
    long logIndex = Long.parseLong(fields.group(11));
    long micros = Long.parseLong(fields.group(12));
    return fields.group(13) == null
        ? ReleasedPositions.createPosition(branchId, logIndex, micros, previousMicros)
        : new BranchPosition(branchId, logIndex, micros, Long.parseLong(fields.group(13)));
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
    long micros = event.timestampMicros();
    Event.Branch branch = event.branch();
    long branchId = branch != null ? branch.readId() : findListenerEntry(event).branchId();
    long commitBranchId = branch != null ? branch.commitId() : branchId;
    return createCopy(
        event.sequence() + 1,
        micros,
        Math.min(firstSequence, event.sequence() + 1),
        branch != null || lastEntry.isExact()
            ? new BranchPosition(branchId, event.logIndex(), micros, commitBranchId)
            : ReleasedPositions.createPosition(branchId, event.logIndex(), micros, micros));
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

  StreamCursor withLastEntry(BranchPosition value) {
    return createCopy(nextSequence, maxPreviousMicros, firstSequence, value);
  }

  /** Returns this position as one that was read in the history of {@code end}. */
  StreamCursor withHistoryOf(StreamCursor end) {
    return end.withProgress(progress)
        .createCopy(nextSequence, maxPreviousMicros, firstSequence, lastEntry);
  }

  StreamCursor withProgress(@Nullable StreamProgress value) {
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
    return "v%s/%s/%s/%s/%s/%s/%s/%s/%s/%s/%s/%s%s"
        .formatted(
            lastEntry.isExact() ? 3 : 2,
            deployment,
            historyId,
            group,
            client,
            stream,
            nextSequence,
            maxPreviousMicros,
            firstSequence,
            lastEntry.branchId(),
            lastEntry.logIndex(),
            lastEntry.timestampMicros(),
            lastEntry.isExact() ? "/" + lastEntry.commitBranchId() : "");
  }

  /** For an event that a program has built, the listener's position has the latest known branch. */
  private BranchPosition findListenerEntry(Event event) {
    StreamProgress source = progress != null ? progress : StreamProgress.findCurrent(this);
    StreamCursor reached = source == null ? null : source.findPosition(event.sequence() + 1);
    return (reached == null ? this : reached).lastEntry;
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
}
