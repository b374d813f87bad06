package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.api.ImageManifest;
import java.util.List;
import org.junit.jupiter.api.Test;

class InitialShardTest {
  @Test
  void noHostsOwnImageReplacesTheConvertedOne() {
    CellState state = new CellState(event -> {});
    state.restoreSnapshot(new Decoder(InitialShard.encodeCell(1, List.of(), createImage(1), "")));

    state.applyCommand(new Command.ProposePin(0, createImage(2), false));

    assertThat(state.rollout.pinnedImage).isEqualTo(createImage(1));
    assertThat(state.rollout.hasProposal()).isFalse();
  }

  private static Image createImage(int number) {
    Digest digest = Digest.compute(new byte[number]);
    return new Image(digest, new ImageManifest(1, List.of(digest)));
  }
}
