package io.gridcast.worker.budget;

import io.gridcast.api.RejectedMessageException;
import io.gridcast.replica.budget.UnseededRandom;
import java.lang.invoke.SerializedLambda;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The methods that instrumented code calls. Stored jars refer to them by name and descriptor. */
public final class Probes {
  private static final CallBudget BUDGET = CallBudget.INSTANCE;
  private static final ExceptionNormalizer EXCEPTIONS = new ExceptionNormalizer();

  /** Filling in a stack trace and unwinding take a microsecond or more. */
  private static final int EXCEPTION_STEPS = 500;

  /** The generators that initializers have obtained, and that cannot be given a seed again. */
  private static final Set<Object> INITIALIZED_GENERATORS =
      Collections.newSetFromMap(new IdentityHashMap<>());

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
      // Otherwise it would end the worker, and the group would wait for a timeout.
      throw BUDGET.abortCall(
          AbortCause.GUARD, "the application threw " + exception.getClass().getName());
    }
    EXCEPTIONS.recordThrow(exception);
  }

  public static Throwable normalizeException(Throwable exception) {
    return EXCEPTIONS.normalizeException(exception);
  }

  /** Precedes the exit of a method by an exception, which the JDK may catch and wrap. */
  public static Throwable exitByException(Throwable exception) {
    return BUDGET.isInitializing() ? exception : EXCEPTIONS.normalizeException(exception);
  }

  public static void enterInitializer() {
    BUDGET.enterInitializer();
  }

  public static void exitInitializer() {
    BUDGET.exitInitializer();
  }

  /** Precedes the use of a clock or random source. Libraries seed hash tables when they load. */
  public static void rejectInput(String method) {
    BUDGET.rejectInput(method);
  }

  /** Rejects the use of a clock or generator whose declared type also has deterministic kinds. */
  public static void checkSource(@Nullable Object source, String method) {
    if (source instanceof SecureRandom
        || source instanceof ThreadLocalRandom
        || INITIALIZED_GENERATORS.contains(source)
        || (source instanceof InstantSource && isSystemClock(source))) {
      BUDGET.rejectInput(method);
    }
  }

  /** Follows the creation of a generator. One that outlasts a call differs after a rebuild. */
  public static void recordGenerator(@Nullable Object generator) {
    if (BUDGET.isInitializing() && generator != null && !(generator instanceof Random)) {
      INITIALIZED_GENERATORS.add(generator);
    }
  }

  /** Precedes the use of a thread, I/O or an exit. An initializer may catch this and continue. */
  public static void rejectEffect(String method) {
    String reason = "the application called " + method + ", but may not use threads, I/O or exits";
    throw BUDGET.isInitializing()
        ? new RejectedMessageException(reason)
        : BUDGET.abortCall(AbortCause.GUARD, reason);
  }

  public static Random createRandom() {
    return new UnseededRandom();
  }

  /** If {@code lambda} names the bridge, returns a copy that names the bridge's target method. */
  public static SerializedLambda restoreMethodReference(
      SerializedLambda lambda,
      Class<?> capturingClass,
      String bridgeName,
      int kind,
      String owner,
      String name,
      String descriptor) {
    if (!lambda.getImplMethodName().equals(bridgeName)) {
      return lambda;
    }
    return new SerializedLambda(
        capturingClass,
        lambda.getFunctionalInterfaceClass(),
        lambda.getFunctionalInterfaceMethodName(),
        lambda.getFunctionalInterfaceMethodSignature(),
        kind,
        owner,
        name,
        descriptor,
        lambda.getInstantiatedMethodType(),
        IntStream.range(0, lambda.getCapturedArgCount())
            .mapToObj(lambda::getCapturedArg)
            .toArray());
  }

  /** The JDK's ticking, offset and zoned clocks reveal their base clock only in their text. */
  private static boolean isSystemClock(Object clock) {
    return clock.getClass().getClassLoader() == null
        && (clock.toString().contains("SystemClock")
            || clock.toString().contains("SystemInstantSource"));
  }
}
