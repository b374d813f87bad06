package io.gridcast.replica.budget;

import io.gridcast.api.RejectedMessageException;
import java.lang.reflect.Array;
import java.math.BigInteger;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The methods that instrumented code calls. Each application's class loader defines its own copy of
 * this class and supplies its budget, so a probe needs no thread-local lookup. Stored jars refer to
 * these methods by name and descriptor.
 */
public final class Probes {
  private static final CallBudget BUDGET =
      (CallBudget) ((Supplier<?>) Probes.class.getClassLoader()).get();
  private static final ExceptionNormalizer EXCEPTIONS = new ExceptionNormalizer();

  /** Filling in a stack trace and unwinding take a microsecond or more. */
  private static final int EXCEPTION_STEPS = 500;

  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int REFERENCE_BYTES = 4;

  private Probes() {}

  public static void chargeSteps(int stepCount) {
    BUDGET.chargeSteps(stepCount);
  }

  /** Returns the depth inside the method. */
  public static int enterMethod(int frameDepth) {
    BUDGET.chargeSteps(1);
    return BUDGET.increaseDepth(frameDepth);
  }

  public static void exitMethod(int frameDepth) {
    BUDGET.decreaseDepth(frameDepth);
  }

  /** Precedes each exception handler, and restores the {@code depth} of its method. */
  public static void enterHandler(Throwable exception, int depth) {
    BUDGET.checkException(exception);
    BUDGET.restoreDepth(depth);
    BUDGET.chargeSteps(EXCEPTION_STEPS);
  }

  public static void recordThrow(@Nullable Throwable exception) {
    if (exception instanceof VirtualMachineError) {
      // No handler gets the JVM's own, so the application created this one at every member.
      throw BUDGET.rejectCall("the application threw " + exception.getClass().getName());
    }
    EXCEPTIONS.recordThrow(exception);
  }

  public static Throwable normalizeException(Throwable exception) {
    return EXCEPTIONS.normalizeException(exception);
  }

  public static void chargeElements(int elementCount, int elementBytes) {
    BUDGET.chargeBytes((long) Math.max(0, elementCount) * elementBytes);
  }

  public static void chargeRange(int fromIndex, int toIndex, int elementBytes) {
    chargeElements(toIndex - fromIndex, elementBytes);
  }

  /** Charges one dimension of {@code arrayCount} arrays, and returns their total length. */
  public static int chargeDimension(int arrayCount, int length, int elementBytes) {
    int elementCount = (int) Math.min(Integer.MAX_VALUE, (long) arrayCount * Math.max(0, length));
    chargeElements(arrayCount, ARRAY_HEADER_BYTES);
    chargeElements(elementCount, elementBytes);
    return elementCount;
  }

  /** Charges for a value that the JDK has created, or is about to copy or traverse. */
  public static void chargeValue(@Nullable Object value) {
    if (value instanceof byte[] bytes) {
      chargeElements(bytes.length, 1);
    } else if (value instanceof CharSequence text) {
      chargeElements(text.length(), 1);
    } else if (value instanceof Object[] references) {
      chargeElements(references.length, REFERENCE_BYTES);
    } else if (value instanceof Collection<?> collection) {
      chargeElements(collection.size(), REFERENCE_BYTES);
    } else if (value instanceof Map<?, ?> map) {
      chargeElements(map.size(), 8 * REFERENCE_BYTES);
    } else if (value instanceof BigInteger number) {
      chargeElements(number.bitLength() / Byte.SIZE, 1);
    } else if (value != null && value.getClass().isArray()) {
      boolean isWide = value instanceof long[] || value instanceof double[];
      chargeElements(Array.getLength(value), isWide ? Long.BYTES : Integer.BYTES);
    }
  }

  /** Precedes the use of a clock or random source. Libraries seed hash tables when they load. */
  public static void rejectInput(String method) {
    BUDGET.rejectInput(method);
  }

  /** Rejects the use of a clock or generator whose declared type also has deterministic kinds. */
  public static void checkSource(Object source, String method) {
    if (source instanceof SecureRandom
        || source instanceof ThreadLocalRandom
        || source.getClass().getName().startsWith("java.time.Clock$System")) {
      BUDGET.rejectInput(method);
    }
  }

  /** Precedes the use of a thread, I/O or an exit. An initializer may catch this and continue. */
  public static void rejectEffect(String method) {
    String reason = "the application called " + method + ", but may not use threads, I/O or exits";
    throw BUDGET.isInitializing()
        ? new RejectedMessageException(reason)
        : BUDGET.rejectCall(reason);
  }

  public static Random createRandom() {
    return new UnseededRandom(BUDGET);
  }
}
