package io.gridcast.worker.budget;

import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives a fixed text to the JVM's own exceptions before an application catches them. Their messages
 * are absent in code that C2 compiled, hold the identity hash of a class loader, or differ between
 * JDK versions.
 */
public final class ExceptionNormalizer {
  private static final Set<Class<?>> IMPLICIT_TYPES =
      Set.of(
          NullPointerException.class,
          ArithmeticException.class,
          ArrayIndexOutOfBoundsException.class,
          IndexOutOfBoundsException.class,
          StringIndexOutOfBoundsException.class,
          NegativeArraySizeException.class,
          ArrayStoreException.class,
          ClassCastException.class);

  private @Nullable Throwable lastThrown;

  /** Records the operand of a throw statement, whose message is the application's own. */
  public void recordThrow(@Nullable Throwable exception) {
    lastThrown = exception;
  }

  /** Returns {@code exception}, or one of the same class whose message is the class's name. */
  @SuppressWarnings("ReferenceEquality")
  public Throwable normalizeException(Throwable exception) {
    Class<? extends Throwable> type = exception.getClass();
    boolean isJvmType =
        IMPLICIT_TYPES.contains(type)
            || (exception instanceof LinkageError && type.getClassLoader() == null);
    if (!isJvmType || exception == lastThrown || isFromRequireNonNull(exception)) {
      return exception;
    }
    try {
      Throwable normalized = type.getConstructor(String.class).newInstance(type.getSimpleName());
      // From JDK 18, reflection takes an exception with its own frames on top for a wrong argument.
      normalized.setStackTrace(new StackTraceElement[0]);
      lastThrown = normalized; // It passes each enclosing method's handler.
      return normalized;
    } catch (ReflectiveOperationException e) {
      throw new InternalError("cannot create an exception of type=" + type.getName(), e);
    }
  }

  private static boolean isFromRequireNonNull(Throwable exception) {
    if (!(exception instanceof NullPointerException) || exception.getMessage() == null) {
      return false;
    }
    StackTraceElement[] frames = exception.getStackTrace();
    return frames.length > 0
        && frames[0].getClassName().equals(Objects.class.getName())
        && frames[0].getMethodName().equals("requireNonNull");
  }
}
