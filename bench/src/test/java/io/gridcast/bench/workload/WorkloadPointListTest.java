package io.gridcast.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.AlarmCondition;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointLabel;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import org.junit.jupiter.api.Test;

class WorkloadPointListTest {
  @Test
  void removesOnlyALabelThatMatchesTheList() {
    PointUpdate sent = new PointUpdate(PointId.ofNumber(1), 7);
    PointDefinition definition =
        WorkloadPointList.createList(2).findPoint(sent.point()).definition();
    PointLabel label =
        new PointLabel(
            definition.name(), definition.unit(), 7, AlarmCondition.NORMAL, definition.priority());
    PointUpdate unscaled = sent.withLabel(7, PointType.FLOAT, label);

    assertThat(
            WorkloadPointList.removeLabel(
                    sent.withLabel(definition.scaling().computeValue(7), PointType.FLOAT, label))
                .encode())
        .isEqualTo(sent.encode());
    assertThat(WorkloadPointList.removeLabel(unscaled)).isSameAs(unscaled);
  }
}
