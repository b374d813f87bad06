package io.gridcast.bench.disk;

import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Stores the grid's records under each substation's ordinal in its group, instead of its global
 * index. All groups then have the same keys, so their seeded files can be clones. It sits between
 * the application and its transaction, and is the only difference from an unseeded run.
 *
 * <p>It uses proxies, which also forward the default methods of these interfaces.
 */
record RecordKeyMapper(int groupCount) {
  // The first byte of a record's keys, which the substation's index follows.
  static final int INDEX_TABLE = 6;
  static final int DATA_TABLE = 7;

  StateMachine wrapApplication(StateMachine application) {
    return createProxy(
        StateMachine.class,
        (proxy, method, arguments) -> {
          for (int index = 0; arguments != null && index < arguments.length; index++) {
            if (arguments[index] instanceof StateReader state) {
              arguments[index] = wrapState(state);
            }
          }
          return invokeMethod(application, method, arguments);
        });
  }

  static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  static @Nullable Object invokeMethod(Object target, Method method, Object @Nullable [] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private StateReader wrapState(StateReader state) {
    return createProxy(
        Transaction.class,
        (proxy, method, arguments) -> {
          switch (method.getName()) {
            case "get", "put", "delete" -> {
              byte[] key = (byte[]) arguments[0];
              arguments[0] = shiftKey(key, computeShift(key));
            }
            case "scan" -> {
              return scanRows(
                  state, (byte[]) arguments[0], (byte[]) arguments[1], (int) arguments[2]);
            }
            default -> {}
          }
          return invokeMethod(state, method, arguments);
        });
  }

  /** A scan of records covers one substation, and ends at the first key of the next index. */
  private List<Map.Entry<byte[], byte[]>> scanRows(
      StateReader state, byte[] fromKey, byte[] toKey, int maxCount) {
    int shift = computeShift(fromKey);
    List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();
    state
        .scan(shiftKey(fromKey, shift), shiftKey(toKey, shift), maxCount)
        .forEach(row -> rows.add(Map.entry(shiftKey(row.getKey(), -shift), row.getValue())));
    return rows;
  }

  private int computeShift(byte[] key) {
    if (key.length <= Integer.BYTES || (key[0] != INDEX_TABLE && key[0] != DATA_TABLE)) {
      return 0;
    }
    int substation = ByteBuffer.wrap(key).getInt(1);
    return substation / groupCount - substation;
  }

  private static byte[] shiftKey(byte[] key, int shift) {
    if (shift == 0) {
      return key;
    }
    ByteBuffer shifted = ByteBuffer.wrap(key.clone());
    return shifted.putInt(1, shifted.getInt(1) + shift).array();
  }
}
