package io.gridcast.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.gateway.ChangeReport.Verdict;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.testing.ExpectedFailure;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each letter is a report, and an upper-case one has a unique time tag. A question mark follows a
 * possible repeat.
 */
class ReplayFilterTest {
  @ParameterizedTest
  @CsvSource({
    "abc, 3, abcd, a?b?c?d",
    "abc, 3, cab, c?a?b?",
    "abc, 1, cab, c?a?b?",
    "abc, 0, abcd, a?b?c?d",
    "abc, 3, dabc, da?b?c?",
    "abc, 3, abd, a?b?d",
    "abc, 3, ab, a?b?",
    "aba, 3, abab, a?b?a?b",
    "aba, 3, ac, a?c",
    "aba, 3, a, a?",
    "aaa, 3, aaaa, a?a?a?a",
    "ABC, 0, BCDD, DD",
    "ABC, 0, BB, B",
    "aBc, 3, aBcDa, a?c?Da",
    "ab, 0, ABA, A?B?A",
    "ab, 2, abAB, a?b?A?B?",
    "ab, 5000, abc, a?b?c"
  })
  void passesOnlyNewReports(
      String committed, int unverifiedCount, String received, String expected) {
    ReplayFilter filter =
        new ReplayFilter(
            committed.chars().mapToObj(letter -> createReport(letter).fingerprint()).toList(),
            unverifiedCount);

    assertThat(
            received
                .chars()
                .mapToObj(letter -> formatPassed(filter, letter, 0))
                .collect(Collectors.joining()))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "abc, 3, abcd, d",
    "abc, 1, cab, ab",
    "aba, 3, abab, b",
    "aba, 3, ac, c",
    "aba, 3, a, ''",
    "aaa, 3, aaaa, a",
    "aBc, 3, aBcDa, Da",
    "ab, 5000, abc, c"
  })
  @ExpectedFailure("takeover-replay-without-tag-raised-twice")
  void dropsReplayOfReportsWhoseAcknowledgementIsUnverified(
      String committed, int unverifiedCount, String received, String expected) {
    passesOnlyNewReports(committed, unverifiedCount, received, expected);
  }

  @ParameterizedTest
  @CsvSource({
    "a, 0, 4, a?",
    "a, 0, 5, a",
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
    ReplayFilter filter = new ReplayFilter(List.of(report.fingerprint()), unverifiedCount);
    for (int second = 0; second <= seconds; second++) {
      filter.advanceTime(TimeUnit.SECONDS.toNanos(second));
    }
    assertThat(formatPassed(filter, letter, seconds)).isEqualTo(expected);
  }

  private static String formatPassed(ReplayFilter filter, int letter, int seconds) {
    Verdict verdict = filter.filterReport(createReport(letter), TimeUnit.SECONDS.toNanos(seconds));
    return verdict == Verdict.REPEAT
        ? ""
        : Character.toString(letter) + (verdict == Verdict.NEW ? "" : "?");
  }

  private static ChangeReport createReport(int letter) {
    PointUpdate update = new PointUpdate(PointId.parse(Character.toString(letter)), 1);
    long sourceTimeMicros = Character.isUpperCase(letter) ? 1_800_000_000_000_000L : 0;
    return ChangeReport.createReport(
        update.withSourceTime(sourceTimeMicros), letter, Character.toLowerCase(letter));
  }
}
