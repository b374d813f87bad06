package io.gridcast.worker.budget;

import io.gridcast.api.RejectedMessageException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The steps and call depth that remain to the running call. No guarantee depends on them: they end
 * most faulty calls in milliseconds, where the group would otherwise wait for a timeout.
 */
public final class CallBudget {
  /** A worker runs one application, on one thread. */
  public static final CallBudget INSTANCE = new CallBudget();

  /**
   * The stack of the thread that calls the application. A unit of depth takes under 1 KiB when
   * interpreted. The rest is for the JDK's frames, such as those of a regular expression.
   */
  public static final int STACK_BYTES = 96 << 20;

  private static final int MAX_CALL_STEPS = 25_000_000;
  private static final int MAX_CALL_DEPTH = 10_000;
  private static final int MAX_INITIALIZER_STEPS = 4 * MAX_CALL_STEPS;
  private static final int MAX_CAUSE_COUNT = 16;

  record Abort(AbortCause cause, RejectedMessageException rejection) {}

  private record SuspendedBudget(int remainingSteps, @Nullable Abort abort) {}

  private final ArrayDeque<SuspendedBudget> enclosingInitializers = new ArrayDeque<>();
  private int remainingSteps;
  private int depth;
  private boolean isInitializing;
  private @Nullable Abort abort;

  private CallBudget() {}

  /** Starts the budget of one class initializer, or of the state machine's constructor. */
  public void startInitializer() {
    startCall();
    remainingSteps = MAX_INITIALIZER_STEPS;
    isInitializing = true;
  }

  void startCall() {
    remainingSteps = MAX_CALL_STEPS;
    depth = 0;
    isInitializing = false;
    abort = null;
  }

  /** Gives a class initializer that another one has caused a budget of its own. */
  void enterInitializer() {
    enclosingInitializers.push(new SuspendedBudget(remainingSteps, abort));
    if (isInitializing && remainingSteps >= 0) {
      remainingSteps = MAX_INITIALIZER_STEPS;
    }
  }

  void exitInitializer() {
    SuspendedBudget enclosing = enclosingInitializers.pop();
    if (isInitializing) {
      remainingSteps = enclosing.remainingSteps;
      abort = enclosing.abort;
    }
  }

  boolean isInitializing() {
    return isInitializing;
  }

  /** Returns why the call was aborted, even if the application has caught the exception. */
  @Nullable Abort getAbort() {
    return abort;
  }

  /** Records the call's first failure, and makes each later step throw it. */
  RejectedMessageException abortCall(AbortCause cause, String reason) {
    if (abort == null) {
      abort = new Abort(cause, new RejectedMessageException(reason));
    }
    remainingSteps = -1;
    return abort.rejection;
  }

  public void rejectInput(String method) {
    if (!isInitializing) {
      throw abortCall(
          AbortCause.GUARD, "the application called " + method + ", which is not deterministic");
    }
  }

  // This method and the next two stay within the 35 bytes of bytecode that C1 inlines.
  void chargeSteps(int stepCount) {
    if ((remainingSteps -= stepCount) < 0) {
      throw abortForSteps();
    }
  }

  int increaseDepth(int frameDepth) {
    if ((depth += frameDepth) > MAX_CALL_DEPTH) {
      throw abortForDepth();
    }
    return depth;
  }

  void decreaseDepth(int frameDepth) {
    depth -= frameDepth;
  }

  void restoreDepth(int savedDepth) {
    depth = savedDepth;
  }

  /**
   * Aborts the call if an error of the JVM caused {@code exception}. Such an error occurs at
   * another point in each member, so a handler would compute different results.
   */
  void checkException(Throwable exception) {
    Throwable cause = exception;
    for (int index = 0; cause != null && index < MAX_CAUSE_COUNT; index++) {
      if (cause instanceof StackOverflowError) {
        throw abortCall(AbortCause.STACK, "the call overflowed the stack");
      } else if (cause instanceof OutOfMemoryError) {
        throw abortCall(AbortCause.MEMORY, "the call exhausted the worker's memory");
      }
      cause = cause.getCause();
    }
  }

  private RejectedMessageException abortForSteps() {
    return abortCall(
        AbortCause.STEPS,
        isInitializing
            ? "the initializer exceeds its budget of steps=" + MAX_INITIALIZER_STEPS
            : "the call exceeds its budget of steps=" + MAX_CALL_STEPS);
  }

  private RejectedMessageException abortForDepth() {
    return abortCall(
        AbortCause.DEPTH, "the call's recursion exceeds its budget of callDepth=" + MAX_CALL_DEPTH);
  }
}
