package io.gridcast.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NonceTreeTest {
  @Test
  void provesEachOfItsNoncesAndNoOther() {
    for (int nonceCount = 1; nonceCount <= 33; nonceCount++) {
      List<Digest> nonces =
          LongStream.rangeClosed(1, nonceCount)
              .mapToObj(value -> new Digest(value, 0, 0, 0))
              .toList();
      NonceTree tree = new NonceTree(nonces);
      for (int index = 0; index < nonceCount; index++) {
        assertThat(NonceTree.computeRoot(nonces.get(index), tree.getProof(index)))
            .isEqualTo(tree.getRoot());
        assertThat(NonceTree.computeRoot(new Digest(99, 0, 0, 0), tree.getProof(index)))
            .isNotEqualTo(tree.getRoot());
      }
    }
  }
}
