package io.gridcast.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Decoder;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.SwitchState;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Decodes the grid application's values as the release stored them in a replica's state file. */
class ReleasedGridDataTest {
  private static byte[] stateFile;

  @BeforeAll
  static void readStateFile(@TempDir Path directory) throws Exception {
    ReleaseFixture.V0_1_0.unpackInto(directory);
    stateFile =
        Files.readAllBytes(directory.resolve("grid/hosts/host-0/state/replicas/group-0/state.dat"));
  }

  @Test
  void doubleCommandsKeepTheirPositions() {
    assertThat(decodeDoubleCommand(2002).state()).isEqualTo(SwitchState.ON);
    assertThat(decodeDoubleCommand(2003).state()).isEqualTo(SwitchState.OFF);
  }

  @Test
  void pointRowHasNoType() {
    byte[] row = findBytes("01%08x%016x".formatted(300, Double.doubleToLongBits(300.5)), 38);
    assertThat(Decoder.decode(row, PointState::readFrom))
        .extracting(PointState::value, PointState::quality, PointState::version, PointState::type)
        .containsExactly(300.5, Quality.GOOD, 1L, PointType.UNSPECIFIED);
  }

  private static Command decodeDoubleCommand(int point) {
    return (Command) GridUpdate.decode(findBytes("01011400000000%08x".formatted(point), 24));
  }

  private static byte[] findBytes(String prefixHex, int length) {
    String prefix = new String(HexFormat.of().parseHex(prefixHex), StandardCharsets.ISO_8859_1);
    int offset = new String(stateFile, StandardCharsets.ISO_8859_1).indexOf(prefix);
    assertThat(offset).as("offset of %s", prefixHex).isNotNegative();
    return Arrays.copyOfRange(stateFile, offset, offset + length);
  }
}
