package io.gridcast.gateway;

import static io.gridcast.gateway.GatewayFixture.SUBSTATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.StoredReading;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AlarmPointScannerTest extends ScriptedGatewayFixture {
  /** The points 0 to 999 and 200 named ones are stored. */
  @ParameterizedTest
  @CsvSource({
    "0, 512, 1, 600, 0",
    "0, 513, 1, 600, 513",
    "0, 513, 1, 100, 128",
    "0, 2000, 2, 600, 500",
    "900, 2000, 1, 600, 128",
    "872, 2000, 1, 600, 256"
  })
  void scansManyAlarmAddressesWhilePagesAreSlow(
      int firstAddress, int endAddress, int step, int pageMillis, int expectedCount)
      throws Exception {
    for (int index = 0; index < 1200; index++) {
      PointId point = index < 1000 ? PointId.ofNumber(index) : PointId.parse("name" + index);
      group.applyUpdate(SUBSTATION, new PointUpdate(point, 0));
    }
    BitSet addresses = new BitSet();
    for (int address = firstAddress; address < endAddress; address += step) {
      addresses.set(address);
    }
    List<StoredReading> readings = new ArrayList<>();
    AlarmPointScanner scanner =
        new AlarmPointScanner(
            new GroupCalls(createIdlePort(), logLines::add), addresses, readings::add);
    long nowNanos = 0;
    while (!scanner.advanceScan(nowNanos)) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(pageMillis);
    }

    assertThat(readings).hasSize(expectedCount).doesNotHaveDuplicates();
  }

  @Test
  void scannedReadingDoesNotReplacePointOfEarlierFrame() throws Exception {
    List<StoredReading> readings = new ArrayList<>();
    ReadingLoader loader =
        new ReadingLoader(new GroupCalls(createIdlePort(), logLines::add), readings::add, () -> {});
    loader.addPoint(PointId.ofNumber(500), false);
    loader.addReading(new StoredReading(new PointUpdate(PointId.ofNumber(500), 0), null));

    assertThat(readings).isEmpty();
  }
}
