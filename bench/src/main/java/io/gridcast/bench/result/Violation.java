package io.gridcast.bench.result;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;

/**
 * A broken promise.
 *
 * @param count how often it was broken
 * @param evidence the first few cases
 */
public record Violation(Kind kind, long count, List<String> evidence) {
  /** The promise. */
  public enum Kind {
    WRONG_ANSWER,
    LOST_MESSAGE,
    DUPLICATED_MESSAGE,
    REORDERED_MESSAGE,
    UNANSWERED_MESSAGE,
    REAL_TIME_ORDER,
    LOST_EVENT,
    DUPLICATED_EVENT,
    REORDERED_EVENT,
    FORGED_EVENT,
    READ_BACK,
    SPLIT_VIEW,
    DIVERGED_REPLICA,
    STOLEN_KEY_ACCEPTED,
    CORRECT_MEMBER_EXCLUDED,
    CORRECT_MEMBER_RESTARTED,
    OVERDUE_REBUILD,

    EXPOSURE_EXCEEDED,
    INEFFECTIVE_FAULT,
    WORMHOLE_EXIT,
    EXPECTATION;

    @JsonValue
    public String getKey() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
