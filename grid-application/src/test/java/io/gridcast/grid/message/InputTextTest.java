package io.gridcast.grid.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Decoder;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputTextTest {
  @ParameterizedTest
  @ValueSource(
      ints = {0xfeff, 0x200b, 0x200c, 0x200d, 0x200e, 0x202a, 0x2060, 0xad, 0xfe0f, 0x3164})
  void invisibleCharacterNamesNoOtherPoint(int codePoint) {
    String mark = Character.toString(codePoint);

    assertThat(PointId.parse(mark + " 10" + mark + "01" + mark + "\r"))
        .isEqualTo(PointId.ofNumber(1001));
    assertThat(PointId.parse(mark + "volt" + mark + "age" + mark).name()).isEqualTo("voltage");
    assertThatThrownBy(() -> PointId.parse(mark)).hasMessageContaining("point is empty");
  }

  @ParameterizedTest
  @ValueSource(ints = {0xa0, 0x2007, 0x2009, 0x202f, 0x3000})
  void otherSpaceNamesNoOtherPoint(int codePoint) {
    String space = Character.toString(codePoint);

    assertThat(PointId.parse(space + "bay" + space + "1" + space).name()).isEqualTo("bay 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Süd  2", "95 µm ℃ №", "1.10", "می%cشود", "👨%c💻", "葛%c"})
  void keepsVisibleTextAndItsModifiers(String template) {
    for (int modifier : new int[] {0x200c, 0x200d, 0xe0100}) {
      String name = template.replace("%c", Character.toString(modifier));
      assertThat(PointId.parse(name).name()).isEqualTo(name);
    }
  }

  @Test
  void normalizationIsIdempotent() {
    int[] alphabet = {'u', '1', ' ', '\r', 0xa0, 0x308, 0xfeff, 0x200d, 0x34f, 0x212a, 0x1f468};
    Random random = new Random(1);
    for (int round = 0; round < 50_000; round++) {
      int[] codePoints = random.ints(5, 0, alphabet.length).map(index -> alphabet[index]).toArray();
      String text = InputText.normalizeText(new String(codePoints, 0, codePoints.length));
      assertThat(InputText.normalizeText(text)).isEqualTo(text);
    }
  }

  @Test
  void decodesStoredNameUnchanged() {
    PointId point = new PointId(-1, Character.toString(0xfeff) + "1001");

    assertThat(Decoder.decode(point.encode(), PointId::readFrom).name()).isEqualTo(point.name());
  }
}
