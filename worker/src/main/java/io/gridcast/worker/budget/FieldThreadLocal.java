package io.gridcast.worker.budget;

import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replaces {@link ThreadLocal} and its inheritable subclass in an application, whose calls all run
 * on one thread. A value in that thread's map would keep the class loader of a replaced instance
 * reachable.
 */
public class FieldThreadLocal extends InheritableThreadLocal<@Nullable Object> {
  private @Nullable Object value;
  private boolean hasValue;

  public static ThreadLocal<?> createWithInitial(Supplier<?> supplier) {
    Objects.requireNonNull(supplier);
    return new FieldThreadLocal() {
      @Override
      protected Object initialValue() {
        return supplier.get();
      }
    };
  }

  @Override
  public @Nullable Object get() {
    if (!hasValue) {
      value = initialValue();
      hasValue = true;
    }
    return value;
  }

  @Override
  public void set(@Nullable Object newValue) {
    value = newValue;
    hasValue = true;
  }

  @Override
  public void remove() {
    value = null;
    hasValue = false;
  }
}
