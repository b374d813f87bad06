package io.gridcast.audit.history;

import com.fasterxml.jackson.annotation.JsonIgnore;

/**
 * What the client returned for a call.
 *
 * @param version the version of the point or record (0 if absent), or the command's number
 * @param value the value that was read, or that a point update replaced
 * @param error the exception, or empty
 */
public record Completion(
    long id,
    Outcome outcome,
    long returnMicros,
    long logIndex,
    long timestampMicros,
    long version,
    long value,
    String error) {
  /** What the client's documentation says of the message after this completion. */
  public enum Outcome {
    APPLIED,
    NOT_APPLIED,
    UNKNOWN
  }

  @JsonIgnore
  public boolean isApplied() {
    return outcome == Outcome.APPLIED;
  }
}
