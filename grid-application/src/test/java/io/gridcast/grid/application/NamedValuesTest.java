package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.AlarmAcknowledgement;
import io.gridcast.grid.message.AlarmEntry;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointLabel;
import io.gridcast.grid.message.PointListUpdate;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointUpdate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever lists come and go, a name keeps its value, version and alarm entry. */
class NamedValuesTest extends PointListFixture {
  private final Map<String, Double> expectedValues = new TreeMap<>();
  private final Map<String, Long> expectedVersions = new TreeMap<>();
  private final Set<String> unacknowledgedNames = new TreeSet<>();
  private final Map<String, Long> acknowledgedNumbers = new TreeMap<>();

  @ParameterizedTest
  @CsvSource({"1, 3, 3000", "2, 8, 3000", "3, 8, 3000", "4, 400, 150"})
  void namesKeepTheirValuesAndAlarmsThroughInterruptedImports(
      long seed, int nameCount, int stepCount) {
    Random random = new Random(seed);
    List<String> names = IntStream.range(0, nameCount).mapToObj(index -> "P" + index).toList();
    names.stream().skip(1).forEach(name -> publishByName(name, random));
    for (int step = 0; step < stepCount; step++) {
      String name = names.get(random.nextInt(nameCount));
      switch (random.nextInt(10)) {
        case 0 -> group.applyUpdate(ADMINISTRATOR, stageList(drawList(names, random)));
        case 1, 2, 3 -> group.applyUpdate(ADMINISTRATOR, new PointListUpdate.Sweep(INDEX));
        case 4, 5 -> acknowledgeAlarm(name);
        default -> publishByName(name, random);
      }
      checkReads();
    }
  }

  private static List<PointDefinition> drawList(List<String> names, Random random) {
    List<String> shuffled = new ArrayList<>(names);
    Collections.shuffle(shuffled, random);
    return IntStream.range(0, random.nextInt(names.size() + 1))
        .mapToObj(index -> new PointDefinition(index, shuffled.get(index), IecType.M_ME_NC_1))
        .toList();
  }

  private void publishByName(String name, Random random) {
    group.advanceTime(random.nextInt(2));
    PointUpdate update =
        new PointUpdate(PointId.parse(name), 1 + random.nextInt(1_000_000))
            .withAlarm(random.nextInt(3) == 0);
    PointUpdate.Receipt receipt = group.applyUpdate(SUBSTATION, update);
    assertThat(receipt.version()).isEqualTo(expectedVersions.merge(name, 1L, Long::sum));
    assertThat(receipt.previousValue()).isEqualTo(expectedValues.getOrDefault(name, 0.0));
    expectedValues.put(name, update.value());
    if (update.alarm()) {
      unacknowledgedNames.add(name);
    }
  }

  /** It first repeats the previous acknowledgement, which must cover no later alarm. */
  private void acknowledgeAlarm(String name) {
    if (!unacknowledgedNames.remove(name)) {
      return;
    }
    PointId point = PointId.parse(name);
    if (acknowledgedNumbers.containsKey(name)) {
      AlarmAcknowledgement outdated =
          new AlarmAcknowledgement(INDEX, point, acknowledgedNumbers.get(name), 0, "");
      assertThat(group.applyUpdate(CONSOLE, outdated).isAcknowledged()).isFalse();
    }
    long number = readEntry(name).lastOccurrence().number();
    group.applyUpdate(CONSOLE, new AlarmAcknowledgement(INDEX, point, number, 0, ""));
    acknowledgedNumbers.put(name, number);
  }

  private void checkReads() {
    expectedValues.forEach(
        (name, value) ->
            assertThat(
                    group.answerQuery(CONSOLE, new GridQuery.ReadPoint(INDEX, PointId.parse(name))))
                .map(PointState::value)
                .contains(value));
    for (PointState state : group.answerQuery(CONSOLE, new GridQuery.ListPoints(INDEX, null))) {
      assertThat(state.value())
          .isEqualTo(expectedValues.get(getName(state.point(), state.label())));
    }
    List<AlarmEntry> entries =
        group.answerQuery(CONSOLE, new GridQuery.ListAlarms(PointRange.ALL, true)).entries();
    assertThat(entries)
        .map(entry -> getName(entry.point(), entry.label()))
        .containsExactlyInAnyOrderElementsOf(unacknowledgedNames);
  }

  private static String getName(PointId point, PointLabel label) {
    return label == null ? point.name() : label.name();
  }
}
