package io.gridcast.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.HistoryId;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupOriginTest {
  /** A group that was restored at time 700, and moved at 900 into a shard of another epoch. */
  @Test
  void readsTheRowOfAnEarlierRelease() {
    Encoder row = new Encoder(128).putLong(30).putLong(2).putLong(700).putByte(3);
    row.putLong(10).putLong(700).putLong(40).putLong(900).putLong(40).putLong(900);
    row.putByte(1).put(new HistoryId(5)).putLong(10).putLong(700);

    GroupOrigin origin = Decoder.decode(row.toBytes(), GroupOrigin::readFrom);

    assertThat(origin.times()).isEqualTo(new GroupOrigin.Times(900, 700, true));
    assertThat(origin.encode()).isEqualTo(row.toBytes());
    Fork coldStart = Fork.createRandom(25, 1);
    assertThat(origin.listForks(List.of(new Fork(5, 800), new Fork(20, 950), coldStart)))
        .endsWith(new Fork(40, 900), new Fork(50, 950), new Fork(55, coldStart.id()));
  }

  @Test
  void keepsItsTimesBesideRandomIds() {
    GroupOrigin origin =
        GroupOrigin.INITIAL
            .enterShard(Fork.createRandom(10, 1), 700, 0, 0, 700)
            .withEarlierHistory(new HistoryId(5))
            .enterShard(Fork.createRandom(40, 2), 900, 10, 2, 700)
            .withOwnEpoch();

    assertThat(origin.times()).isEqualTo(new GroupOrigin.Times(900, 700, true));
    assertThat(Decoder.decode(origin.encode(), GroupOrigin::readFrom)).isEqualTo(origin);
  }
}
