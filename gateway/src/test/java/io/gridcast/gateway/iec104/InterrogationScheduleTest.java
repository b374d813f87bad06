package io.gridcast.gateway.iec104;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InterrogationScheduleTest {
  private InterrogationSchedule schedule = new InterrogationSchedule(Duration.ZERO, 0);

  @Test
  void repeatsRefusedInterrogationWithBoundedDelay() {
    assertThat(listSendSeconds(100, schedule::recordRefusal))
        .containsExactly(0, 2, 6, 14, 30, 60, 90);
  }

  @Test
  void repeatsUnansweredInterrogation() {
    assertThat(listSendSeconds(70, nowNanos -> {})).containsExactly(0, 30, 60);
  }

  @Test
  void dataBeforeOrAfterRefusalDoesNotCancelRetry() {
    LongConsumer outstation =
        nowNanos -> {
          schedule.recordResponse();
          schedule.recordRefusal(nowNanos);
          schedule.recordResponse();
        };
    assertThat(listSendSeconds(10, outstation)).containsExactly(0, 2, 6);
  }

  @Test
  void waitsForIntervalAfterResponse() {
    assertThat(listSendSeconds(2000, nowNanos -> schedule.recordResponse())).containsExactly(0);
    schedule = new InterrogationSchedule(Duration.ofMinutes(15), 0);
    assertThat(listSendSeconds(2000, nowNanos -> schedule.recordResponse()))
        .containsExactly(0, 900, 1800);
  }

  @Test
  void backsOffWhenEveryResponseHasMalformedAsdu() {
    LongConsumer outstation =
        nowNanos -> {
          schedule.recordResponse();
          schedule.recordDataLoss();
        };
    assertThat(listSendSeconds(200, outstation)).containsExactly(0, 2, 6, 14, 30, 62, 126);
  }

  /** The outstation ignores a request while the first interrogation sends its data. */
  @ParameterizedTest
  @CsvSource({"6, 32", "100, 115"})
  void dataOfRunningInterrogationDoesNotAnswerUnconfirmedOne(int endSecond, int retrySecond) {
    List<Integer> sendSeconds = new ArrayList<>();
    for (int second = 0; second < 200; second++) {
      if (schedule.pollInterrogation(TimeUnit.SECONDS.toNanos(second))) {
        sendSeconds.add(second);
        if (second == 0 || second > endSecond) {
          schedule.recordConfirmation();
          schedule.recordResponse();
        }
      }
      if (second == 1) {
        schedule.recordDataLoss();
      }
      if (second <= endSecond) {
        schedule.recordResponse();
      }
    }
    assertThat(sendSeconds).containsExactly(0, 2, retrySecond);
  }

  /** The outstation ignores the second request, and sends data with cause 20 every second. */
  @ParameterizedTest
  @CsvSource({"true, 20", "false, 610"})
  void unsolicitedDataPostponesRetryForBoundedTime(boolean sendsTermination, int retrySecond) {
    schedule = new InterrogationSchedule(Duration.ofSeconds(10), 0);
    List<Integer> sendSeconds = new ArrayList<>();
    for (int second = 0; second <= retrySecond; second++) {
      if (schedule.pollInterrogation(TimeUnit.SECONDS.toNanos(second))) {
        sendSeconds.add(second);
      }
      if (second == 0) {
        schedule.recordConfirmation();
      } else if (second == 1 && sendsTermination) {
        schedule.recordTermination();
      }
      schedule.recordResponse();
    }
    assertThat(sendSeconds).containsExactly(0, 10, retrySecond);
  }

  private List<Integer> listSendSeconds(int endSecond, LongConsumer outstation) {
    List<Integer> sendSeconds = new ArrayList<>();
    for (int second = 0; second < endSecond; second++) {
      long nowNanos = TimeUnit.SECONDS.toNanos(second);
      if (schedule.pollInterrogation(nowNanos)) {
        sendSeconds.add(second);
        outstation.accept(nowNanos);
      }
    }
    return sendSeconds;
  }
}
