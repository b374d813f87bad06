package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.testing.ExpectedFailure;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No view names a key twice, and a key that has left a view does not return. */
class JoinerKeyTest {
  private final SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);

  @ParameterizedTest
  @CsvSource({"2, false", "1, false", "2, true", "1, true"})
  void refusesKeyOfAnotherIncarnation(int ownerSlot, boolean restartsCell) {
    VerificationKey key = cell.getGroup(0).view().slots().get(ownerSlot).key();
    if (restartsCell) {
      cell.runTraffic(0, 1000); // The key is then in the snapshots.
      cell.restartOnly(0, 7);
      cell.startAllHosts();
    }
    cell.hosts.get(1).keySource = () -> key;
    cell.hosts.get(1).core.onReplicaExited(0, cell.getReplica(0, 1).launch.incarnation());
    cell.runFor(1000);

    assertThat(cell.getGroup(0).view().hasKey(1, key)).isFalse();
    assertThat(cell.getGroup(0).view().isMember(2)).isTrue();
  }

  @Test
  void remembersTheLastKeysUpToItsBound() {
    UsedKeys keys = addKeys(UsedKeys.MAX_COUNT + 5);
    assertThat(IntStream.range(5, UsedKeys.MAX_COUNT + 5))
        .allMatch(index -> keys.containsKey(createKey(index)));
    assertThat(keys.containsKey(createKey(-1))).isFalse();
    assertThat(keys.encode()).hasSize(Integer.BYTES + UsedKeys.MAX_COUNT * Long.BYTES);
  }

  @Test
  @ExpectedFailure("hello-reuses-old-key")
  void remembersAKeyAfterAnyNumberOfJoins() {
    assertThat(addKeys(2 * UsedKeys.MAX_COUNT).containsKey(createKey(0))).isTrue();
  }

  private static UsedKeys addKeys(int count) {
    UsedKeys keys = new UsedKeys();
    IntStream.range(0, count).forEach(index -> keys.addKey(createKey(index)));
    return keys;
  }

  private static VerificationKey createKey(int index) {
    return new VerificationKey(new Digest(index, 1, 1, 1));
  }
}
