package io.gridcast.grid.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each letter is a report, and an upper-case one has a unique time tag. */
class ReplayFilterTest {
  @ParameterizedTest
  @CsvSource({
    "abc, 3, abcd, d",
    "abc, 3, cab, ab",
    "abc, 0, abc, abc",
    "abc, 3, dabc, dabc",
    "abc, 3, abd, abd",
    "abc, 3, ab, ab",
    "aba, 3, abab, b",
    "aba, 3, ac, c",
    "aba, 3, a, ''",
    "aaa, 3, aaaa, a",
    "ABC, 0, BCDD, DD",
    "aBc, 3, aBcDa, Da",
    "ab, 5000, abc, c"
  })
  void passesOnlyNewReports(
      String committed, int unacknowledgedCount, String received, String expected) {
    ReplayFilter filter =
        new ReplayFilter(
            committed.chars().mapToObj(letter -> createReport(letter).fingerprint()).toList(),
            unacknowledgedCount);
    List<ChangeReport> passed = new ArrayList<>();
    received.chars().forEach(letter -> passed.addAll(filter.filterReport(createReport(letter), 0)));
    passed.addAll(filter.advanceTime(ReplayFilter.TIMEOUT_NANOS));
    assertThat(
            passed.stream()
                .map(report -> report.update().point().name())
                .collect(Collectors.joining()))
        .isEqualTo(expected);
  }

  @Test
  void passesEqualReportAfterTimeout() {
    ChangeReport report = createReport('a');
    ReplayFilter filter = new ReplayFilter(List.of(report.fingerprint()), 1);
    filter.advanceTime(0);
    filter.advanceTime(ReplayFilter.TIMEOUT_NANOS);
    assertThat(filter.filterReport(report, ReplayFilter.TIMEOUT_NANOS)).containsExactly(report);
  }

  private static ChangeReport createReport(int letter) {
    PointUpdate update = new PointUpdate(PointId.parse(Character.toString(letter)), 1);
    long sourceTimeMicros = Character.isUpperCase(letter) ? 1_800_000_000_000_000L : 0;
    return ChangeReport.createReport(update.withSourceTime(sourceTimeMicros), letter);
  }
}
