package io.gridcast.cli.grid;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.client.BranchPosition;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.StreamCursor;
import io.gridcast.json.Values;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.HistoryId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The saved position of {@code watch}. It names its stream and history, so that it cannot resume
 * another.
 */
final class CursorFile {
  /** The sequence numbers from {@code firstSequence} to {@code nextSequence - 1}. */
  record Range(long firstSequence, long nextSequence) {
    static Range createHandled(StreamCursor cursor) {
      return new Range(cursor.firstSequence(), cursor.nextSequence());
    }

    boolean isEmpty() {
      return firstSequence >= nextSequence;
    }
  }

  private static final int VERSION = 4;
  private static final int VERSION_WITHOUT_ENTRY = 2;
  private static final int RELEASE_0_1_VERSION = 1;
  private static final int MAX_FILE_BYTES = 16 * 1024;
  private static final String VERSION_KEY = "version";
  private static final String HISTORY_KEY = "history";
  private static final String SEQUENCE_KEY = "next_sequence";
  private static final String TIMESTAMP_KEY = "max_previous_us";
  private static final String FIRST_SEQUENCE_KEY = "first_sequence";
  private static final String RELEASED_BRANCH_KEY = "branch_us";
  private static final String BRANCH_KEY = "branch";
  private static final String COMMIT_BRANCH_KEY = "commit_branch";
  private static final String ENTRY_INDEX_KEY = "log_index";
  private static final String ENTRY_TIMESTAMP_KEY = "log_time_us";
  private static final String UNCONFIRMED_KEY = "unconfirmed_ranges";

  private final Path file;
  private final GroupAccess access;
  private final StreamId stream;
  private final ObjectNode identity;
  private final List<Range> unconfirmedRanges = new ArrayList<>();

  CursorFile(Path file, GroupAccess access, StreamId stream) {
    this.file = file;
    this.access = access;
    this.stream = stream;
    identity =
        JsonOutput.createObject()
            .put("deployment", access.getDeploymentId())
            .put("group", access.getGroup())
            .put("client", access.credential().client().toString())
            .put("stream", Values.formatEnum(stream));
  }

  /** Returns the saved position, or nothing if the file is absent or empty. */
  Optional<StreamCursor> readCursor() throws IOException {
    if (CursorStorage.isEmpty(file)) {
      return Optional.empty();
    }
    JsonNode json = parseFile();
    for (Map.Entry<String, JsonNode> expected : identity.properties()) {
      JsonNode actual = json.path(expected.getKey());
      if (!actual.equals(expected.getValue())) {
        throw new IOException(
            "cursor file "
                + file
                + " has "
                + expected.getKey()
                + "="
                + actual
                + ", expected "
                + expected.getValue()
                + (expected.getKey().equals("deployment")
                    ? ": it is of another deployment, or from before a restore under new keys"
                    : ""));
      }
    }
    long sequence = json.get(SEQUENCE_KEY).longValue();
    for (JsonNode range : json.path(UNCONFIRMED_KEY)) {
      unconfirmedRanges.add(
          new Range(range.path(0).longValue(), Math.min(sequence, range.path(1).longValue())));
    }
    long previousMicros = json.path(TIMESTAMP_KEY).longValue();
    boolean isExact = json.has(BRANCH_KEY);
    if (previousMicros == StreamCursor.NO_TIMESTAMP && !isExact && !json.has(RELEASED_BRANCH_KEY)) {
      previousMicros = StreamCursor.BEFORE_UPGRADE;
    }
    String text =
        "v%s/%s/%s/%s/%s/%s/%s/%s/%s/%s/%s/%s%s"
            .formatted(
                isExact ? 3 : 2,
                access.getDeploymentId(),
                parseHistoryId(json),
                access.getGroup(),
                access.credential().client(),
                stream,
                sequence,
                previousMicros,
                json.path(FIRST_SEQUENCE_KEY).asLong(sequence),
                json.path(isExact ? BRANCH_KEY : RELEASED_BRANCH_KEY).asText("0"),
                json.path(ENTRY_INDEX_KEY).longValue(),
                json.path(ENTRY_TIMESTAMP_KEY).longValue(),
                isExact ? "/" + json.path(COMMIT_BRANCH_KEY).asText() : "");
    try {
      return Optional.of(StreamCursor.parse(text));
    } catch (IllegalArgumentException e) {
      throw new IOException(
          "cursor file " + file + " has a negative sequence number, index or time", e);
    }
  }

  /** Returns the {@code unconfirmed} ranges that {@link #readCursor} has found. */
  List<Range> getUnconfirmedRanges() {
    return List.copyOf(unconfirmedRanges);
  }

  /**
   * @param unconfirmed printed events before the cursor's first sequence number that may still be
   *     in the outbox
   */
  void writeCursor(StreamCursor cursor, List<Range> unconfirmed) throws IOException {
    ObjectNode json = JsonOutput.createObject().put(VERSION_KEY, VERSION).setAll(identity);
    json.put(HISTORY_KEY, cursor.historyId().toString()).put(SEQUENCE_KEY, cursor.nextSequence());
    json.put(TIMESTAMP_KEY, cursor.maxPreviousMicros())
        .put(FIRST_SEQUENCE_KEY, cursor.firstSequence());
    BranchPosition entry = cursor.lastEntry();
    if (entry.isExact()) { // As text, since a double does not hold an id.
      json.put(BRANCH_KEY, Long.toString(entry.branchId()))
          .put(COMMIT_BRANCH_KEY, Long.toString(entry.commitBranchId()));
    } else {
      json.put(RELEASED_BRANCH_KEY, entry.branchId());
    }
    json.put(ENTRY_INDEX_KEY, entry.logIndex()).put(ENTRY_TIMESTAMP_KEY, entry.timestampMicros());
    for (Range range : unconfirmed.stream().limit(Acknowledgement.MAX_EVENTS).toList()) {
      json.withArrayProperty(UNCONFIRMED_KEY)
          .addArray()
          .add(range.firstSequence())
          .add(range.nextSequence());
    }
    CursorStorage.replaceContent(file, (json + "\n").getBytes(StandardCharsets.UTF_8));
  }

  void checkReplaceable() throws IOException {
    CursorStorage.checkReplaceable(file);
  }

  private HistoryId parseHistoryId(JsonNode json) throws IOException {
    JsonNode version = json.path(VERSION_KEY);
    if (version.intValue() == RELEASE_0_1_VERSION) {
      return HistoryId.UPGRADED;
    }
    String history = json.path(HISTORY_KEY).asText();
    if (version.intValue() > VERSION
        || version.intValue() < VERSION_WITHOUT_ENTRY
        || !history.matches("\\p{XDigit}{16}")) {
      throw new IOException(
          "cursor file %s has version=%s and history=%s, expected %s and 16 hexadecimal digits"
              .formatted(file, version, history, VERSION));
    }
    return HistoryId.parseHex(history);
  }

  private JsonNode parseFile() throws IOException {
    if (FleetCursorFile.hasFleetCursor(file)) {
      throw new IOException("cursor file " + file + " needs --groups, with which it was saved");
    }
    String problem = file + " is not a cursor file of `gridcast watch`";
    if (!Files.isRegularFile(file) || Files.size(file) > MAX_FILE_BYTES) {
      throw new IOException(problem);
    }
    try {
      JsonNode json = new ObjectMapper().readTree(Files.readAllBytes(file));
      if (!json.path(SEQUENCE_KEY).isIntegralNumber()
          || !json.path(SEQUENCE_KEY).canConvertToLong()) {
        throw new IOException(problem);
      }
      return json;
    } catch (JsonProcessingException e) {
      throw new IOException(problem, e);
    }
  }
}
