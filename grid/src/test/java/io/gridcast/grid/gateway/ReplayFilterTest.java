package io.gridcast.grid.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.gateway.ChangeReport.Verdict;
import io.gridcast.grid.gateway.ReplayFilter.Decision;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each letter is a report, and an upper-case one has a unique time tag. A question mark follows a
 * possible repeat.
 */
class ReplayFilterTest {
  @ParameterizedTest
  @CsvSource({
    "abc, 3, 3, abcd, d",
    "abc, 3, 1, cab, ab",
    "abc, 3, 3, cab, c?a?b?",
    "abc, 3, 0, abcd, a?b?c?d",
    "abc, 0, 0, abc, abc",
    "abc, 3, 3, dabc, da?b?c?",
    "abc, 3, 3, abd, a?b?d",
    "abc, 3, 3, ab, a?b?",
    "aba, 3, 3, abab, b",
    "aba, 3, 1, ac, c",
    "aba, 3, 1, a, ''",
    "aaa, 3, 3, aaaa, a",
    "ABC, 0, 0, BCDD, DD",
    "ABC, 0, 0, BB, B",
    "aBc, 3, 3, aBcDa, Da",
    "ab, 5000, 5000, abc, c"
  })
  void passesOnlyNewReports(
      String committed,
      int unverifiedCount,
      int unacknowledgedCount,
      String received,
      String expected) {
    ReplayFilter filter =
        new ReplayFilter(
            committed.chars().mapToObj(letter -> createReport(letter).fingerprint()).toList(),
            unverifiedCount,
            unacknowledgedCount);
    List<Decision> decisions = new ArrayList<>();
    received
        .chars()
        .forEach(letter -> decisions.addAll(filter.filterReport(createReport(letter), 0)));
    decisions.addAll(filter.advanceTime(ReplayFilter.TIMEOUT_NANOS));
    assertThat(formatPassed(decisions)).isEqualTo(expected);
  }

  @Test
  @ExpectedFailure("takeover-replay-without-tag-raised-twice")
  void dropsReplayOfReportsWhoseAcknowledgementIsUnverified() {
    passesOnlyNewReports("abc", 3, 0, "abcd", "d");
  }

  @ParameterizedTest
  @CsvSource({
    "a, 1, 5, a?",
    "a, 1, 40, a",
    "A, 0, 4, ''",
    "A, 0, 5, A?",
    "A, 1, 39, ''",
    "A, 1, 40, A?"
  })
  void passesEqualReportAfterTimeout(
      char letter, int unverifiedCount, int seconds, String expected) {
    ChangeReport report = createReport(letter);
    ReplayFilter filter =
        new ReplayFilter(List.of(report.fingerprint()), unverifiedCount, unverifiedCount);
    for (int second = 0; second <= seconds; second++) {
      filter.advanceTime(TimeUnit.SECONDS.toNanos(second));
    }
    assertThat(formatPassed(filter.filterReport(report, TimeUnit.SECONDS.toNanos(seconds))))
        .isEqualTo(expected);
  }

  private static String formatPassed(List<Decision> decisions) {
    return decisions.stream()
        .filter(decision -> decision.verdict() != Verdict.REPEAT)
        .map(
            decision ->
                decision.report().update().point().name()
                    + (decision.verdict() == Verdict.NEW ? "" : "?"))
        .collect(Collectors.joining());
  }

  private static ChangeReport createReport(int letter) {
    PointUpdate update = new PointUpdate(PointId.parse(Character.toString(letter)), 1);
    long sourceTimeMicros = Character.isUpperCase(letter) ? 1_800_000_000_000_000L : 0;
    return ChangeReport.createReport(update.withSourceTime(sourceTimeMicros), letter, true, false);
  }
}
