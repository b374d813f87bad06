package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Decoder;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.Thresholds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Mixes faults at random, and checks every outcome against what the group applied. */
class RandomFaultTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("gridcast.client.seeds", 40));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void appliesAtMostOnceInOrderAndReportsTruthfully(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    CoreFixture fixture =
        new CoreFixture(seed, ClientSettings.createDefault(ScriptedGroup.HEDGE_NANOS));
    EventRecorder recorder = new EventRecorder();
    fixture.core.subscribe(StreamId.ROLE, StreamStart.at(1), recorder, recorder::recordFailure);
    fixture.group.commitNanos = () -> random.nextLong(MILLI, 8 * MILLI);
    List<CoreFixture.Call> calls = new ArrayList<>();
    for (int step = 0; step < 400; step++) {
      if (random.nextInt(4) == 0) {
        injectFault(fixture, random);
      }
      Duration expiry = Duration.ofMillis(random.nextBoolean() ? 10_000 : random.nextInt(1, 300));
      Duration timeout = Duration.ofMillis(random.nextBoolean() ? 60_000 : random.nextInt(1, 300));
      calls.add(fixture.submit(new SendOptions(expiry, timeout, random.nextInt(10) == 0)));
      fixture.group.emitEvents(random.nextInt(2));
      fixture.runFor(
          random.nextInt(100) == 0 ? random.nextLong(15 * SECOND) : random.nextLong(20 * MILLI));
    }
    fixture.group.isCommitting = true;
    fixture.group.isSigning = true;
    fixture.runFor(20 * SECOND);
    CoreFixture.Call last = fixture.submitSpaced(1, 100 * MILLI).get(0);

    assertThat(last.result).as("seed=%d", seed).isNotNull();
    assertThat(recorder.calls)
        .as("seed=%d", seed)
        .isEqualTo(EventRecorder.listCalls(1, fixture.group.events.size()));
    checkOutcomes(calls, fixture.getAppliedNumbers(), seed);
  }

  private static void checkOutcomes(
      List<CoreFixture.Call> calls, List<Integer> applied, long seed) {
    assertThat(applied).as("seed=%d", seed).isSorted().doesNotHaveDuplicates();
    for (int number = 0; number < calls.size(); number++) {
      CoreFixture.Call call = calls.get(number);
      String description = "seed=" + seed + " number=" + number + " failure=" + call.failure;
      assertThat(call.latencyNanos).as(description).isLessThan(Long.MAX_VALUE);
      boolean isUnsent =
          call.failure instanceof RequestTimeoutException timeout && !timeout.wasSent();
      if (call.result != null) {
        assertThat(Decoder.decode(call.result.value(), Decoder::getInt))
            .as(description)
            .isEqualTo(number)
            .isIn(applied);
      } else if (isUnsent || !(call.failure instanceof OutcomeUnknownException)) {
        assertThat(applied).as(description).doesNotContain(number);
      }
    }
  }

  /** Slots 0 and 1 are the ones that turn hostile. */
  private static void injectFault(CoreFixture fixture, SplittableRandom random) {
    ScriptedGroup group = fixture.group;
    int slot = random.nextInt(Thresholds.SLOT_COUNT);
    switch (random.nextInt(9)) {
      case 0 -> fixture.getReplica(slot).disconnect();
      case 1 -> {
        group.replicas[slot].disconnect();
        group.replaceIncarnation(slot);
        if (random.nextBoolean()) {
          group.announceView();
        }
      }
      case 2 -> fixture.getReplica(slot % 2).outputFilter = Forgeries::falsifyFrame;
      case 3 -> fixture.getReplica(slot % 2).becomeSilent();
      case 4 -> group.isCommitting = random.nextInt(3) > 0;
      case 5 -> group.isSigning = random.nextInt(3) > 0;
      case 6 -> fixture.getReplica(slot).sendDelayNanos = random.nextLong(20 * MILLI);
      case 7 -> {
        if (!group.nextSequences.isEmpty()) {
          group.evictSessions();
        }
      }
      default -> {
        if (fixture.clientLinks[slot] != null) {
          fixture.clientLinks[slot].isBlocked = true;
        }
      }
    }
  }
}
