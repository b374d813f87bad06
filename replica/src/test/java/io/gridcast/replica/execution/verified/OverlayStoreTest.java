package io.gridcast.replica.execution.verified;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.InMemoryStateStore;
import io.gridcast.replica.execution.StateKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverlayStoreTest {
  private final InMemoryStateStore store = new InMemoryStateStore();
  private final RowServer server = new Executor(store, null, 0).getRowServer();
  private int readCount;

  @ParameterizedTest
  @ValueSource(ints = {2_000, 50_000, 16 << 20})
  void behavesLikeASortedMapWhateverItCaches(int maxCachedBytes) {
    SplittableRandom random = new SplittableRandom(maxCachedBytes);
    InMemoryStateStore expected = new InMemoryStateStore();
    OverlayStore overlay = createOverlay(maxCachedBytes);
    for (int step = 0; step < 60_000; step++) {
      byte[] key = createRandomKey(random);
      int choice = random.nextInt(1000);
      if (choice < 250) {
        byte[] value = new byte[random.nextInt(50) == 0 ? 20_000 : random.nextInt(4)];
        random.nextBytes(value);
        List.of(overlay, expected).forEach(rows -> rows.put(key, value));
      } else if (choice < 400) {
        List.of(overlay, expected).forEach(rows -> rows.delete(key));
      } else if (choice < 900) {
        assertThat(overlay.get(key)).as("step=%d", step).isEqualTo(expected.get(key));
      } else if (choice < 990) {
        byte[] toKey =
            random.nextBoolean() ? createRandomKey(random) : StateKeys.getSectionEnd(key);
        int maxCount = 1 + random.nextInt(30);
        if (Arrays.compareUnsigned(key, toKey) <= 0) {
          assertThat(describeRows(overlay.scan(key, toKey, maxCount)))
              .as("step=%d", step)
              .isEqualTo(describeRows(expected.scan(key, toKey, maxCount)));
        }
      } else if (choice < 997) {
        overlay.startCall(random.nextBoolean());
      } else {
        store.entries.clear();
        store.entries.putAll(expected.entries);
        overlay.confirmWrites();
        overlay = random.nextBoolean() ? overlay : createOverlay(maxCachedBytes);
      }
    }
  }

  /** At one round trip each, the reads that a call's budget permits would exceed its 2 s. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void fetchesManyRowsAtOnceForACallThatReadsMany(boolean isStateSmall) {
    List<byte[]> keys = new ArrayList<>();
    for (int row = 40_000; row > 0; row--) {
      keys.add(StateKeys.getApplicationKey(new Encoder(4).putInt(row).toBytes()));
    }
    keys.forEach(key -> store.put(key, key));
    if (isStateSmall) {
      Collections.shuffle(keys, new Random(1));
    }
    OverlayStore overlay = createOverlay(16 << 20);

    overlay.startCall(isStateSmall);

    assertThat(keys).allMatch(key -> Arrays.equals(overlay.get(key), key));
    assertThat(readCount).isLessThan(500);
  }

  @Test
  void serverRefusesRowsThatNoCallCanRead() {
    OverlayStore overlay = createOverlay(1000);
    byte[] sessionKey = StateKeys.getClientKey(ClientId.ofConsole(0));
    byte[] applicationKey = StateKeys.getApplicationKey(new byte[0]);

    assertThatThrownBy(() -> overlay.get(sessionKey)).isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> overlay.scan(applicationKey, StateKeys.ROUND, 1))
        .isInstanceOf(MalformedDataException.class);
  }

  private OverlayStore createOverlay(int maxCachedBytes) {
    return new OverlayStore(
        read -> {
          readCount++;
          return server.answerRead(read);
        },
        maxCachedBytes);
  }

  private static byte[] createRandomKey(SplittableRandom random) {
    byte[] key = new byte[random.nextInt(20) == 0 ? random.nextInt(3) : 3 + random.nextInt(2)];
    for (int index = 0; index < key.length; index++) {
      key[index] = (byte) (random.nextInt(6) - 3);
    }
    return StateKeys.getApplicationKey(key);
  }

  private static List<String> describeRows(List<Map.Entry<byte[], byte[]>> rows) {
    return rows.stream()
        .map(row -> Arrays.toString(row.getKey()) + Arrays.hashCode(row.getValue()))
        .toList();
  }
}
