package io.gridcast.grid.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.client.StreamCursor;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointRange;
import io.gridcast.wormhole.api.Fork;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FleetCursorTest {
  private static final String DEPLOYMENT = "f123456789abcdef";

  /** Each cell has a branch, and an older one has committed the last event of every tenth group. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cursorOf300GroupsRoundTripsWithin8KiB(boolean isExact) {
    Random random = new Random(1);
    FleetCursor cursor = FleetCursor.START.withSnapshotId(-5);
    for (int group = 299; group >= 0; group--) {
      long micros = 1_800_000_000_000_000L + random.nextInt(60_000_000);
      long sequence = 1L + random.nextInt(100_000_000);
      long branchId = isExact ? createBranchId(group / 60) : 1_700_000_000_000_000L + group / 12;
      long commitBranchId = group % 10 == 0 ? createBranchId(-1) : branchId;
      StreamCursor stream =
          StreamCursor.parse(
              "v%s/%s/%016x/%s/console-3/GROUP/%s/%s/%s/%s/%s/%s%s"
                  .formatted(
                      isExact ? 3 : 2,
                      DEPLOYMENT,
                      -1L - group / 60,
                      group,
                      sequence,
                      micros - group % 2,
                      sequence,
                      branchId,
                      random.nextInt(100_000_000),
                      micros,
                      isExact ? "/" + commitBranchId : ""));
      PointRange unlisted =
          group % 50 == 0 ? new PointRange(group, PointId.parse("bay/1"), Integer.MAX_VALUE) : null;
      cursor = cursor.withPosition(new GroupPosition(stream, unlisted, group % 100 == 0));
    }

    FleetCursor parsed = FleetCursor.parse(cursor + "\r\n");

    assertThat(parsed.toString()).isEqualTo(cursor.toString()).hasSizeLessThan(8192);
    for (int group = 0; group < 300; group++) {
      assertThat(parsed.findPosition(group)).isNotNull().isEqualTo(cursor.findPosition(group));
    }
  }

  @Test
  void keepsTheCursorOfAnEarlierRelease() {
    String text = "v1/" + DEPLOYMENT + "/0000000000000000/4/console-0/ROLE/17/0";

    FleetCursor cursor = FleetCursor.parse(FleetCursor.parse(text).toString());

    assertThat(cursor.findPosition(4))
        .isEqualTo(new GroupPosition(StreamCursor.parse(text), null, false));
    assertThat(cursor.withSnapshotId(1).findPosition(4))
        .isEqualTo(new GroupPosition(StreamCursor.parse(text), PointRange.ALL, false));
  }

  @Test
  void readsTheTextOfAStreamCursor() {
    String text = "v3/" + DEPLOYMENT + "/0000000000000001/4/console-0/ROLE/17/5/17/900/3/5/800";

    assertThat(FleetCursor.parse(FleetCursor.parse(text).toString()).findPosition(4))
        .isEqualTo(new GroupPosition(StreamCursor.parse(text), null, false));
  }

  @Test
  void refusesEveryTruncation() {
    String text =
        FleetCursor.parse("v1/" + DEPLOYMENT + "/0000000000000000/4/console-0/ROLE/17/5")
            .toString();
    for (int length = 0; length < text.length(); length++) {
      String prefix = text.substring(0, length);
      assertThatThrownBy(() -> FleetCursor.parse(prefix))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("cursor");
    }
  }

  private static long createBranchId(long seed) {
    return Fork.createRandom(0, new Random(seed).nextLong()).id();
  }
}
