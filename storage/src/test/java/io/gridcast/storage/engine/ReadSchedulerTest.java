package io.gridcast.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadSchedulerTest {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private int wakeCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void wakesTheOrderingThreadOnlyForReadsThatItAwaits(boolean isAwaited) {
    BooleanSupplier isLoaded =
        new ReadScheduler(tasks::add, () -> wakeCount++)
            .addGroupQueue()
            .startReads(List.of(new byte[1], new byte[2]), false, key -> {});
    tasks.remove().run();
    if (isAwaited) {
      assertThat(isLoaded.getAsBoolean()).isFalse();
    }

    tasks.remove().run();

    assertThat(wakeCount).isEqualTo(isAwaited ? 1 : 0);
    assertThat(isLoaded.getAsBoolean()).isTrue();
  }
}
