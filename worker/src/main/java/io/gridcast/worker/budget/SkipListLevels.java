package io.gridcast.worker.budget;

import java.lang.reflect.Field;

/**
 * Seeds the thread's generator from which {@code ConcurrentSkipListMap} draws the levels of its
 * nodes. The levels decide how often it calls the application's comparator, and so a call's steps.
 */
final class SkipListLevels {
  private static final Field THREAD_SEED = findSeedField();

  private SkipListLevels() {}

  static void setSeed(long seed) {
    // The JDK replaces a state of 0 with a random one.
    int state = (int) (((seed + 1) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) | 1;
    try {
      THREAD_SEED.setInt(Thread.currentThread(), state);
    } catch (IllegalAccessException e) {
      // A VirtualMachineError ends the replica. Any other would become the result of a call.
      throw new InternalError("cannot write field=" + THREAD_SEED, e);
    }
  }

  private static Field findSeedField() {
    try {
      Field field = Thread.class.getDeclaredField("threadLocalRandomSecondarySeed");
      JdkFields.setAccessible(field, true);
      return field;
    } catch (NoSuchFieldException e) {
      throw new InternalError("cannot seed the JDK's skip lists: " + e, e);
    }
  }
}
