package io.gridcast.wormhole.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.CellStatus.Alarm;
import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import io.gridcast.wormhole.admin.Diagnostics;
import io.gridcast.wormhole.admin.GroupStatus;
import io.gridcast.wormhole.admin.LogStatus;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.admin.RolloutStatus;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.View;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AlarmsTest {
  private long clockOffsetMicros = -500_000;
  private long transferRate = 70_000_000;
  private long ageMillis = 1_320_000;
  private boolean overdue;
  private String rolloutFailure = "";
  private Map<Integer, String> unreachableHosts = Map.of();

  @Test
  void raisesNoAlarmWithinLimits() {
    assertThat(listAlarms()).isEmpty();
  }

  @Test
  void raisesAlarmForEachValueBeyondItsLimit() {
    clockOffsetMicros = -501_000;
    transferRate = 60_000_000;
    ageMillis++;

    assertThat(listAlarms())
        .extracting(Alarm::type, Alarm::slot)
        .containsExactly(
            tuple(AlarmType.CLOCK_SKEW, 2),
            tuple(AlarmType.TRANSFER_TOO_SLOW, 3),
            tuple(AlarmType.EXPOSURE_EXCEEDED, 0));
  }

  @Test
  void namesReportedCauses() {
    unreachableHosts = Map.of(6, "runs another release");
    rolloutFailure = "slot=1 crashed";
    overdue = true;

    assertThat(listAlarms())
        .extracting(Alarm::type, Alarm::message)
        .containsExactly(
            tuple(AlarmType.HOST_UNREACHABLE, "host=6 runs another release"),
            tuple(AlarmType.ROLLOUT_HALTED, "slot=1 crashed"),
            tuple(AlarmType.OVERDUE, "not a member for downSeconds=61, lastStop=CRASHED"));
  }

  private List<Alarm> listAlarms() {
    GroupStatus.Slot slot =
        new GroupStatus.Slot(
            0,
            Member.State.DOWN,
            1,
            ageMillis,
            0,
            RebuildKind.NONE,
            "",
            false,
            overdue,
            Digest.ZERO,
            Digest.ZERO,
            Progress.ACTIVE,
            0,
            Optional.empty());
    GroupStatus.Local local = new GroupStatus.Local(1, 0, Digest.ZERO, List.of(), 0, 0);
    Diagnostics.Group facts =
        new Diagnostics.Group(
            4_000_000_000L,
            "",
            "",
            Optional.empty(),
            List.of(new Diagnostics.Slot(61, "CRASHED", 1)));
    return Alarms.listAlarms(
        new CellStatus(
            new LogStatus(
                0,
                true,
                false,
                false,
                1,
                9,
                Digest.ZERO,
                9,
                List.of(),
                true,
                clockOffsetMicros,
                Map.of()),
            180_000,
            60_000,
            1_330_000,
            new RolloutStatus(Digest.ZERO, Digest.ZERO, false, 1, false, ""),
            List.of(),
            List.of(
                new GroupStatus(
                    0,
                    View.INITIAL,
                    0,
                    0,
                    false,
                    false,
                    List.of(),
                    -1,
                    0,
                    List.of(slot),
                    local,
                    Optional.empty())),
            new Diagnostics(
                2,
                500,
                "",
                "",
                unreachableHosts,
                rolloutFailure,
                List.of(0L, 0L, 0L, transferRate, 0L, 0L, 0L),
                List.of(facts))));
  }
}
