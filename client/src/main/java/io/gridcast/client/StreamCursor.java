package io.gridcast.client;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.HistoryId;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A position in one stream of one history. Save {@link #toString}, and resume with {@link #parse}
 * and {@link StreamStart#at(StreamCursor)}.
 *
 * @param deployment the {@link GroupAccess#getDeploymentId} of the subscriber
 * @param nextSequence the sequence number after that of the last handled event
 * @param maxPreviousMicros an upper bound on the timestamp of the event before {@code
 *     nextSequence}, or {@link #NO_TIMESTAMP}. A cell that is restored from backups keeps its
 *     history id, so only a later timestamp shows that it has reused that sequence number.
 */
public record StreamCursor(
    String deployment,
    HistoryId historyId,
    int group,
    ClientId client,
    StreamId stream,
    long nextSequence,
    long maxPreviousMicros) {
  public static final long NO_TIMESTAMP = 0;

  private static final Pattern FORMAT =
      Pattern.compile(
          "v1/([0-9a-f]{16})/([0-9a-f]{16})/(\\d+)/([a-z]+)-(\\d+)/([A-Z]+)/(\\d+)/(\\d+)");

  public static StreamCursor create(
      GroupAccess access, HistoryId historyId, StreamId stream, long nextSequence) {
    return new StreamCursor(
        access.getDeploymentId(),
        historyId,
        access.getGroup(),
        access.credential().client(),
        stream,
        nextSequence,
        NO_TIMESTAMP);
  }

  /**
   * Reads the result of {@link #toString}.
   *
   * @throws IllegalArgumentException if {@code text} has another format
   */
  public static StreamCursor parse(String text) {
    Matcher fields = FORMAT.matcher(text.strip());
    if (!fields.matches()) {
      throw new IllegalArgumentException("text=" + text + " is not a stream cursor");
    }
    return new StreamCursor(
        fields.group(1),
        HistoryId.parseHex(fields.group(2)),
        Integer.parseInt(fields.group(3)),
        new ClientId(
            Role.valueOf(fields.group(4).toUpperCase(Locale.ROOT)),
            Integer.parseInt(fields.group(5))),
        StreamId.valueOf(fields.group(6)),
        Long.parseLong(fields.group(7)),
        Long.parseLong(fields.group(8)));
  }

  /** Returns the position after {@code event}. */
  public StreamCursor advancePast(Event event) {
    return withPosition(event.sequence() + 1, event.timestampMicros());
  }

  /** Returns a position that cannot detect a restore. Prefer {@link #advancePast}. */
  public StreamCursor withNextSequence(long value) {
    return withPosition(value, NO_TIMESTAMP);
  }

  public StreamCursor withPosition(long sequence, long timestampMicros) {
    return new StreamCursor(
        deployment, historyId, group, client, stream, sequence, timestampMicros);
  }

  /**
   * Returns why this is no position of the stream that ends at {@code end}, or null if it is one.
   */
  @Nullable String findMismatch(StreamCursor end) {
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
    if (!isSameStream) {
      return describeMismatch("client", client, end.client);
    }
    if (!historyId.equals(end.historyId)) {
      return describeMismatch("history", historyId, end.historyId)
          + ": a format or a forced cold start has replaced its stream";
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
  public String toString() {
    return "v1/%s/%s/%s/%s/%s/%s/%s"
        .formatted(deployment, historyId, group, client, stream, nextSequence, maxPreviousMicros);
  }

  private static String describeMismatch(String name, Object actual, Object expected) {
    return "the cursor has " + name + "=" + actual + ", expected " + expected;
  }
}
