package io.gridcast.replica.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.worker.budget.CallBudget;
import io.gridcast.worker.budget.MeteredApplication;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeCall.FailureReport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CallMonitorTest {
  private static final String LOCATION = "index=42 sender=substation-7";

  @TempDir Path directory;
  private final List<WormholeCall> reports = new ArrayList<>();
  private final List<String> logLines = new ArrayList<>();

  private record ScriptedApplication(Runnable body) implements StateMachine {
    @Override
    public byte[] applyUpdate(Message message, Transaction transaction) {
      return answerQuery(message, transaction);
    }

    @Override
    public byte[] answerQuery(Message message, StateReader state) {
      body.run();
      return new byte[0];
    }
  }

  @Test
  void logsBlockedCallOnceAndReportsItUntilItReturns() {
    CallMonitor monitor = startIncarnation();
    runCall(monitor, () -> takeSamples(monitor, CallMonitor.TIMEOUT_SAMPLE_COUNT + 2));
    takeSamples(monitor, 2 * CallMonitor.TIMEOUT_SAMPLE_COUNT);
    assertThat(logLines)
        .containsExactly("an application call has not returned for 5 s: group=3 " + LOCATION);
    assertThat(reports).hasSize(2).containsOnly(new FailureReport(false, LOCATION));
  }

  @Test
  void ignoresReplicaThatIsInAnotherCallAtEachSample() {
    CallMonitor monitor = startIncarnation();
    for (int count = 0; count < 2 * CallMonitor.TIMEOUT_SAMPLE_COUNT; count++) {
      runCall(monitor, monitor::sampleCall);
    }
    assertThat(reports).isEmpty();
  }

  @Test
  void ignoresASlowLoadOfTheApplication() {
    CallMonitor monitor = startIncarnation();
    MeteredApplication.Instance instance =
        new MeteredApplication.Instance(
            new ScriptedApplication(() -> {}), new CallBudget(), 1, () -> false);
    Supplier<MeteredApplication.Instance> slowLoad =
        () -> {
          takeSamples(monitor, 2 * CallMonitor.TIMEOUT_SAMPLE_COUNT);
          return instance;
        };
    MeteredApplication metered = new MeteredApplication(instance, () -> slowLoad);
    StateMachine application = monitor.wrapApplication(Digest.ZERO, metered);

    for (int index = 1; index <= 2; index++) {
      application.applyUpdate(new Message(ClientId.ofSubstation(7), index, 0, new byte[0]), null);
      metered.resetFields();
    }

    assertThat(reports).isEmpty();
  }

  @Test
  void reportsCallThatEndedTwoConsecutiveIncarnations() {
    runFatalCall(startIncarnation());
    runFatalCall(startIncarnation());
    assertThat(reports).isEmpty();
    runCall(startIncarnation(), () -> {});
    runCall(startIncarnation(), () -> {});
    assertThat(logLines)
        .containsExactly("an application call ended the previous incarnation: group=3 " + LOCATION);
    assertThat(reports).containsExactly(new FailureReport(false, LOCATION));
  }

  @Test
  void ignoresFatalCallOfReplacedVersion() {
    runFatalCall(startIncarnation());
    runFatalCall(startIncarnation());
    startIncarnation().wrapApplication(new Digest(1, 0, 0, 0), new ScriptedApplication(() -> {}));
    assertThat(reports).isEmpty();
  }

  @Test
  void fitsLongestLocationInOneFrame() {
    for (Role role : Role.values()) {
      CallMarker.Call call =
          new CallMarker.Call(Long.MAX_VALUE, new ClientId(role, Integer.MAX_VALUE));
      FailureReport report = new FailureReport(false, call.formatLocation());
      assertThat(WormholeCall.readFrom(new Decoder(report.encodeFrame()))).isEqualTo(report);
    }
  }

  private CallMonitor startIncarnation() {
    return new CallMonitor(3, CallMarker.open(directory), reports::add, logLines::add);
  }

  private static void runFatalCall(CallMonitor monitor) {
    Runnable body =
        () -> {
          throw new InternalError();
        };
    assertThatThrownBy(() -> runCall(monitor, body)).isInstanceOf(InternalError.class);
  }

  private static void runCall(CallMonitor monitor, Runnable body) {
    Message message = new Message(ClientId.ofSubstation(7), 42, 0, new byte[0]);
    monitor.wrapApplication(Digest.ZERO, new ScriptedApplication(body)).applyUpdate(message, null);
  }

  private static void takeSamples(CallMonitor monitor, int sampleCount) {
    for (int count = 0; count < sampleCount; count++) {
      monitor.sampleCall();
    }
  }
}
