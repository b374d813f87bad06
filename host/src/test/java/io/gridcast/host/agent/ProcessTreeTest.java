package io.gridcast.host.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProcessTreeTest {
  /** Each process has forked twice by the time that its children are read. */
  @Test
  void walkOfAGrowingTreeEndsAndListsAncestorsFirst() {
    List<Integer> pids =
        ProcessTree.listTree(
            1,
            pid -> {
              assertThat(pid).as("visited processes").isLessThanOrEqualTo(1024);
              return List.of(2 * pid, 2 * pid + 1);
            });

    assertThat(pids).isEqualTo(IntStream.rangeClosed(1, 2049).boxed().toList());
  }
}
