package io.gridcast.wormhole.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.CellStatus.Alarm;
import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import io.gridcast.wormhole.admin.Diagnostics;
import io.gridcast.wormhole.admin.LocalStatus;
import io.gridcast.wormhole.admin.LogStatus;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.admin.RolloutStatus;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.View;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AlarmsTest {
  private long clockOffsetMicros = -500_000;
  private long transferRate = 70_000_000;
  private long ageMillis = 1_320_000;
  private boolean overdue;
  private boolean hasRecentCommit = true;
  private int memberCount;
  private int blockedJoinerCount;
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

  @Test
  void reportsMissingDataIfThreeJoinersAreBlockedWithoutQuorum() {
    memberCount = 3;
    blockedJoinerCount = 2;
    assertThat(listAlarms()).isEmpty();

    blockedJoinerCount = 3;
    assertThat(listAlarms()).extracting(Alarm::type).containsExactly(AlarmType.DATA_MISSING);

    memberCount = 4;
    assertThat(listAlarms()).isEmpty();
  }

  @Test
  void reportsUndecidedStallOfIdleShardWhoseQuorumNeedsOneOfAnyTwoMembers() {
    hasRecentCommit = false;
    for (memberCount = 3; memberCount <= 7; memberCount++) {
      assertThat(listAlarms().stream().anyMatch(alarm -> alarm.type() == AlarmType.STALL_UNDECIDED))
          .as("memberCount=" + memberCount)
          .isEqualTo(memberCount == 4 || memberCount == 5);
    }
  }

  private ShardStatus.Slot createSlot(int index) {
    boolean isJoiner = index >= memberCount && index < memberCount + blockedJoinerCount;
    Member.State otherState = index < memberCount ? Member.State.MEMBER : Member.State.DOWN;
    return new ShardStatus.Slot(
        index,
        isJoiner ? Member.State.JOINING : otherState,
        1,
        ageMillis,
        0,
        RebuildKind.NONE,
        "",
        false,
        overdue,
        Digest.ZERO,
        Digest.ZERO,
        isJoiner ? Progress.BLOCKED : Progress.ACTIVE,
        0,
        Optional.empty());
  }

  private List<Alarm> listAlarms() {
    List<ShardStatus.Slot> slots =
        IntStream.range(0, Math.max(1, memberCount + blockedJoinerCount))
            .mapToObj(this::createSlot)
            .toList();
    LocalStatus local = new LocalStatus(1, 0, Digest.ZERO, List.of(), 0, 0);
    Diagnostics.Shard facts =
        new Diagnostics.Shard(
            4_000_000_000L,
            false,
            hasRecentCommit,
            "",
            "",
            Optional.empty(),
            Collections.nCopies(slots.size(), new Diagnostics.Slot(61, "CRASHED", 1, false)));
    return Alarms.listAlarms(
        new CellStatus(
            new LogStatus(
                0,
                false,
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
                new ShardStatus(
                    0,
                    View.INITIAL,
                    0,
                    0,
                    false,
                    false,
                    List.of(),
                    -1,
                    0,
                    slots,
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
