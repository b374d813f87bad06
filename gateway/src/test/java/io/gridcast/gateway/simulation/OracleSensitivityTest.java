package io.gridcast.gateway.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.gridcast.gateway.outstation.OutstationVariant.Confirmations;
import io.gridcast.gateway.outstation.OutstationVariant.Deviation;
import io.gridcast.gateway.simulation.Findings.Oracle;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.ConnectionRecord.Heartbeat;
import io.gridcast.grid.message.ConnectionRecord.Values;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.GridUpdate;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Breaks one rule at a time, and expects a seed to fail the oracle for it. The product has no
 * switches for that, so each defect is injected at a port of the gateway, or is an outstation that
 * violates an assumption.
 */
class OracleSensitivityTest {
  private static final int MAX_SEED_COUNT = 200;

  @Test
  void detectsAcknowledgementBeforeCommit() {
    expectDetection(
        Oracle.LOST_ALARM,
        simulation -> simulation.gateways.forEach(each -> each.uplink.confirmsEarly = true));
  }

  @Test
  void detectsMissingSpool() {
    expectDetection(
        Oracle.LOST_ALARM,
        simulation -> simulation.gateways.forEach(each -> each.spool.discardsLogs = true));
  }

  @Test
  void detectsDroppedScans() {
    expectDropDetection(Oracle.LOST_ALARM, Evidence.SCAN);
  }

  @Test
  void detectsReplayThatIsTakenForNewReport() {
    expectRecordDetection(
        Oracle.INVENTED_ALARM,
        (record, nowMicros) ->
            record instanceof Values values && values.hasTimeTag()
                ? new Values(
                    values.evidence(),
                    true,
                    values.objects().stream().map(each -> each.withSourceTime(nowMicros)).toList())
                : record);
  }

  @Test
  void detectsScanThatIsTakenForReport() {
    expectRecordDetection(
        Oracle.INVENTED_ALARM,
        (record, nowMicros) ->
            record instanceof Values values && values.evidence() == Evidence.SCAN
                ? new Values(Evidence.REPORT, false, values.objects())
                : record);
  }

  @Test
  void detectsDroppedInterrogations() {
    expectDropDetection(Oracle.NO_PROGRESS, Evidence.INTERROGATION);
  }

  @Test
  void detectsHeartbeatThatIsStampedAtItsCommit() {
    expectRecordDetection(
        Oracle.STALE_GOOD_VALUE,
        (record, nowMicros) -> record instanceof Heartbeat ? new Heartbeat(nowMicros) : record);
  }

  @Test
  void detectsUnattributedSelectThatLosesItsSelection() {
    expectDetection(
        Oracle.NO_PROGRESS,
        simulation ->
            simulation.group.updateMutator = update -> replaceUnknown(update, Status.UNKNOWN));
  }

  @ParameterizedTest
  @EnumSource(names = {"SUCCEEDED", "FAILED", "EXPIRED"})
  void detectsGuessedResult(Status guess) {
    expectDetection(
        Oracle.FALSE_RESULT,
        simulation -> simulation.group.updateMutator = update -> replaceUnknown(update, guess));
  }

  @Test
  void detectsFalseDeclarationOfSingleConfirmations() {
    expectDetection(
        Oracle.FALSE_RESULT,
        configuration ->
            configuration
                .withVariant(configuration.variant().withConfirmations(Confirmations.REPEATED))
                .withGatewayOptions(Set.of(GatewayOption.SINGLE_CONFIRMATIONS)),
        simulation -> {});
  }

  @ParameterizedTest
  @EnumSource(names = {"PACED_EVENTS", "EVENTS_FIRST"})
  void detectsOutstationThatViolatesAssumption(Deviation deviation) {
    expectDetection(
        Oracle.STALE_GOOD_VALUE,
        configuration ->
            configuration.withVariant(configuration.variant().withDeviation(deviation)),
        simulation -> {});
  }

  private static GridUpdate<?> replaceUnknown(GridUpdate<?> update, Status status) {
    return update instanceof CommandResult result && result.status() == Status.UNKNOWN
        ? new CommandResult(
            result.commandNumber(), status, "", result.expiryMicros(), result.checksum())
        : update;
  }

  private static void expectDropDetection(Oracle oracle, Evidence evidence) {
    expectRecordDetection(
        oracle,
        (record, nowMicros) ->
            record instanceof Values values && values.evidence() == evidence
                ? new ConnectionRecord.DataLoss(true)
                : record);
  }

  private static void expectRecordDetection(
      Oracle oracle, BiFunction<ConnectionRecord, Long, ConnectionRecord> mutator) {
    expectDetection(
        oracle,
        simulation ->
            simulation.group.updateMutator =
                update ->
                    mutateRecords(
                        update, record -> mutator.apply(record, simulation.clock.getUnixMicros())));
  }

  private static GridUpdate<?> mutateRecords(
      GridUpdate<?> update, UnaryOperator<ConnectionRecord> mutator) {
    return update instanceof ConnectionAppend append
        ? new ConnectionAppend(
            append.leaseId(),
            append.connectionId(),
            append.confirmedCount(),
            append.firstIndex(),
            append.records().stream().map(mutator).toList())
        : update;
  }

  private static void expectDetection(Oracle oracle, Consumer<Simulation> defect) {
    expectDetection(oracle, UnaryOperator.identity(), defect);
  }

  private static void expectDetection(
      Oracle oracle,
      UnaryOperator<SeedConfiguration> configurationMutator,
      Consumer<Simulation> defect) {
    for (long seed = 0; seed < MAX_SEED_COUNT; seed++) {
      SeededRun run = new SeededRun(seed, configurationMutator);
      defect.accept(run.simulation);
      if (run.runSimulation().containsKey(oracle)) {
        assertThat(new SeededRun(seed, UnaryOperator.identity()).runSimulation())
            .as("failures of seed=%d without the defect", seed)
            .isEmpty();
        return;
      }
    }
    fail("oracle=%s passed all of seedCount=%d", oracle, MAX_SEED_COUNT);
  }
}
