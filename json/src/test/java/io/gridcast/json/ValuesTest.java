package io.gridcast.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.PointId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValuesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2001,2002",
        "2002; 2001",
        "2001 2002",
        "2001,",
        "2001-2003",
        "2001 - 2003",
        "2001–2003",
        "2001..2003",
        "2009,2005-2007",
        "999-99999999999999999999",
        "2001:2003",
        "2001/2002",
        "2001+2002",
        "2003-2001",
        "2001 and 2002",
        "2001to2003",
        "[2001|2002]",
        "#2001",
        "2001.0",
        "20*",
        "２００１",
        "52-1",
        "1.2",
        "1-2-3",
        "bay 1,2",
        "CB1;CB2"
      })
  void recognizesListsAndRanges(String name) {
    assertThat(Values.isPointList(PointId.parse(name))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"2001", "2001-a", "52a", "bay 1/breaker 2", "_q0", "выключатель-1"})
  void acceptsOtherNames(String name) {
    assertThat(Values.isPointList(PointId.parse(name))).isFalse();
  }
}
