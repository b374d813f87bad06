package io.gridcast.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.bench.workload.RecordLayout;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PreloadPlanTest {
  @Test
  void startsASubstationWhenAnotherHasFinished() {
    assertThat(listMessages(4 * 256 + 1, true))
        .containsExactly("4:0", "9:0", "4:256", "14:0", "19:0");
    assertThat(listMessages(6, false)).containsExactly("4:0", "9:0", "4:1", "9:1", "14:0", "19:0");
  }

  @Test
  void omitsSubstationsWithoutRecords() {
    assertThat(listMessages(1, true)).containsExactly("4:0");
    assertThat(listMessages(0, true)).isEmpty();
  }

  private static List<String> listMessages(int recordCount, boolean isComputed) {
    List<String> messages = new ArrayList<>();
    new PreloadPlan(new RecordLayout(1, List.of(4, 9, 14, 19), recordCount, 200, isComputed, 0), 2)
        .forEachRemaining(message -> messages.add(message.substation() + ":" + message.key()));
    return messages;
  }
}
