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
        "999-99999999999999999999"
      })
  void recognizesListsAndRanges(String name) {
    assertThat(Values.isPointList(PointId.parse(name))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"2001", "52-1", "1.2", "1-2-3", "bay 1,2", "2001-a"})
  void acceptsOtherNames(String name) {
    assertThat(Values.isPointList(PointId.parse(name))).isFalse();
  }
}
