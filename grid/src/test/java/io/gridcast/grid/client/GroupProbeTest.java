package io.gridcast.grid.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.crypto.Identity;
import io.gridcast.testing.ExpectedFailure;
import io.gridcast.wormhole.api.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class GroupProbeTest {
  private static final int GROUPS_PER_SHARD = 12;

  private final List<GroupProbe> probes = new ArrayList<>();
  private final List<Runnable> polls = new ArrayList<>();
  private IntPredicate answersRead = group -> true;
  private IntPredicate answersPing = group -> true;
  private IntPredicate isMoving = group -> false;
  private long nowNanos;
  private int readCount;
  private int pingCount;

  @Test
  void followerOf300IdleGroupsSendsTenReadsAndOnePingPerShardASecond() {
    followGroups(300);

    pollFor(300);

    assertThat(readCount).isEqualTo(10 * 300);
    assertThat(pingCount).isBetween(25 * 280, 25 * 300);
  }

  @Test
  void reportsSilenceOfOneOfTenGroupsWithin3Seconds() {
    followGroups(10);
    answersRead = group -> group != 0;

    pollFor(3);

    assertThat(countSilentGroups()).isEqualTo(1);
    assertThat(pingCount).isZero();
  }

  @Test
  void reportsSilenceOfOneShardOf300GroupsWithin3Seconds() {
    followGroups(300);
    answersRead = group -> group >= GROUPS_PER_SHARD;
    answersPing = answersRead;

    pollFor(3);

    assertThat(countSilentGroups()).isEqualTo(GROUPS_PER_SHARD);
    assertThat(readCount).isEqualTo(GROUPS_PER_SHARD);
  }

  @Test
  void blockedChannelOfOneGroupCausesNoReadsOfItsShard() {
    followGroups(300);
    answersPing = group -> group != 0;

    pollFor(20);

    assertThat(readCount).isZero();
  }

  @Test
  void reportsPausedMoveOfOneOf300GroupsWithin3Seconds() {
    followGroups(300);
    isMoving = group -> group == 0;
    answersRead = isMoving.negate();

    pollFor(3);

    assertThat(countSilentGroups()).isEqualTo(1);
    assertThat(readCount).isEqualTo(1);
  }

  /** Its shard answers the pings, and it is not moving. */
  @Test
  @ExpectedFailure("unreachable-comes-late")
  void reportsSilenceOfOneOf300GroupsWithin3Seconds() {
    followGroups(300);
    answersRead = group -> group != 0;

    pollFor(3);

    assertThat(countSilentGroups()).isEqualTo(1);
  }

  @Test
  void backlogDefersReportOnlyUntilMembersConfirmTheSilence() {
    followGroups(1);
    answersRead = group -> false;
    polls.add(() -> probes.get(0).recordLinkState(true, false));
    pollFor(5);
    assertThat(probes.get(0).isSilent()).isFalse();

    probes.get(0).recordLinkState(true, true);

    assertThat(probes.get(0).isSilent()).isTrue();
  }

  @Test
  void endlessStreamFramesDeferReportByAtMost10Seconds() {
    followGroups(1);
    answersRead = group -> false;
    polls.add(() -> probes.get(0).recordLinkState(true, false));

    pollFor(11);

    assertThat(probes.get(0).isSilent()).isTrue();
  }

  @Test
  void delayedAnswerEndsNoOutageThatBeganAfterItsRead() {
    GroupProbe probe = new GroupProbe(() -> nowNanos, () -> 1);
    CompletableFuture<Void> delayed = new CompletableFuture<>();
    CompletableFuture<Void> next = new CompletableFuture<>();
    assertThat(probe.pollRead(() -> delayed)).isNotDone();
    pollFor(10);
    long outageAtNanos = nowNanos;
    pollFor(1);

    delayed.complete(null);

    assertThat(probe.pollAnswer(outageAtNanos, () -> next)).isFalse();
    next.complete(null);
    assertThat(probe.pollAnswer(outageAtNanos, () -> next)).isTrue();
  }

  /** The answer of group 0 waits behind the events of group 1, on the links of their shard. */
  @Test
  @ExpectedFailure("backlog-reports-false-unreachable")
  void backlogOfAnotherGroupIsNoOutage() {
    followGroups(2);
    answersRead = group -> false;
    polls.add(() -> probes.get(1).recordLinkState(true, false));

    pollFor(4);

    assertThat(probes.get(0).isSilent()).isFalse();
  }

  /** The outage follows the first read's commit, and the members answer a check sent 1 s later. */
  @Test
  @ExpectedFailure("backlog-delays-unreachable")
  void reportsOutageWithin3SecondsPlusOneQueueingDelay() {
    int queueingSeconds = 3;
    GroupProbe probe = new GroupProbe(() -> nowNanos, () -> 1);
    CompletableFuture<Void> committedRead = new CompletableFuture<>();
    List<Long> sendTimesNanos = new ArrayList<>();
    polls.add(
        () -> {
          probe.pollIdleRead(
              () -> {
                sendTimesNanos.add(nowNanos);
                return sendTimesNanos.size() == 1 ? committedRead : new CompletableFuture<>();
              },
              false,
              () -> 0);
          long checkedAtNanos = nowNanos - TimeUnit.SECONDS.toNanos(1 + queueingSeconds);
          probe.recordLinkState(
              true, sendTimesNanos.size() > 1 && sendTimesNanos.get(1) <= checkedAtNanos);
        });
    pollFor(queueingSeconds);
    committedRead.complete(null);

    pollFor(3);

    assertThat(probe.isSilent()).isTrue();
  }

  private void followGroups(int groupCount) {
    ShardProbes shards = new ShardProbes(() -> nowNanos);
    for (int first = 0; first < groupCount; first += GROUPS_PER_SHARD) {
      List<Member> members =
          List.of(new Member(Member.State.MEMBER, 1, Identity.generate().getKey()));
      for (int group = first; group < Math.min(groupCount, first + GROUPS_PER_SHARD); group++) {
        GroupProbe probe = new GroupProbe(() -> nowNanos, () -> groupCount);
        probe.recordActivity();
        probes.add(probe);
        addPoll(group, shards, members);
      }
    }
  }

  private void addPoll(int group, ShardProbes shards, List<Member> members) {
    ShardProbes.Sender pings =
        shards.createSender(() -> createAnswer(answersPing.test(group), pingCount++));
    polls.add(
        () ->
            probes
                .get(group)
                .pollIdleRead(
                    () -> createAnswer(answersRead.test(group), readCount++),
                    isMoving.test(group),
                    () -> pings.pollSilenceNanos(members)));
  }

  private static CompletableFuture<?> createAnswer(boolean isAnswered, int value) {
    return isAnswered ? CompletableFuture.completedFuture(value) : new CompletableFuture<>();
  }

  private long countSilentGroups() {
    return probes.stream().filter(GroupProbe::isSilent).count();
  }

  private void pollFor(int seconds) {
    for (int step = 0; step < 10 * seconds; step++) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(100);
      polls.forEach(Runnable::run);
    }
  }
}
