package io.gridcast.worker.budget;

import io.gridcast.api.RejectedMessageException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The steps and call depth that remain to the running call of one application. The limits decide
 * results, so they are part of the replicated state's version. See journal/call-budget.md.
 */
public final class CallBudget {
  public static final int MAX_CALL_STEPS = 25_000_000;
  public static final int MAX_CALL_DEPTH = 10_000;

  /**
   * The stack of a thread that calls an application. A unit of depth takes under 1 KiB when
   * interpreted. The rest is for the JDK's frames, of which only {@link MeteredText} counts some.
   */
  public static final int STACK_BYTES = 96 << 20;

  /** Too few to build a structure whose depth could overflow the stack. */
  private static final int MAX_SHALLOW_STEPS = 200_000;

  private static final int LOG2_BYTES_PER_STEP = 2;
  private static final int MAX_CAUSE_COUNT = 16;
  private static final int MAX_INITIALIZER_STEPS = 4 * MAX_CALL_STEPS;

  private record SuspendedBudget(
      int remainingSteps, @Nullable RejectedMessageException rejection) {}

  private final ArrayDeque<SuspendedBudget> enclosingInitializers = new ArrayDeque<>();
  private int remainingSteps;
  private int depth;
  private int nominalLimit;
  private int stepLimit;
  private int stepsBeforeFailure;
  private boolean isInitializing;
  private @Nullable RejectedMessageException rejection;
  private @Nullable VirtualMachineError fatalError;

  /** Starts the budget of one class initializer, or of the state machine's constructor. */
  public void startInitializer() {
    SkipListLevels.setSeed(0);
    startCall(MAX_INITIALIZER_STEPS, 0);
    isInitializing = true;
  }

  /** Gives a class initializer that another one has caused a budget of its own. */
  public void enterInitializer() {
    enclosingInitializers.push(new SuspendedBudget(remainingSteps, rejection));
    if (isInitializing && remainingSteps >= 0) {
      remainingSteps = stepLimit;
    }
  }

  public void exitInitializer() {
    SuspendedBudget enclosing = enclosingInitializers.pop();
    if (isInitializing && fatalError == null) {
      remainingSteps = enclosing.remainingSteps;
      rejection = enclosing.rejection;
    }
  }

  /** Throws the JVM's own error, if the application has caught one. */
  public void throwFatalError() {
    if (fatalError != null) {
      throw fatalError;
    }
  }

  void startCall(int newNominalLimit, int toleratedSteps) {
    nominalLimit = newNominalLimit;
    stepLimit = newNominalLimit + toleratedSteps;
    remainingSteps = stepLimit;
    depth = 0;
    isInitializing = false;
    rejection = null;
  }

  /** Throws the failure of the call, even if the application has caught it. */
  void throwFailure() {
    throwFatalError();
    if (rejection != null) {
      throw rejection;
    }
  }

  boolean isRejected() {
    return rejection != null;
  }

  public boolean isInitializing() {
    return isInitializing;
  }

  int getUsedSteps() {
    return rejection != null ? stepsBeforeFailure : stepLimit - Math.max(0, remainingSteps);
  }

  /** Records the call's first failure, and makes each later step throw it. */
  public RejectedMessageException rejectCall(String reason) {
    if (rejection == null) {
      stepsBeforeFailure = getUsedSteps();
      rejection = new RejectedMessageException(reason);
    }
    remainingSteps = -1;
    return rejection;
  }

  public void rejectInput(String method) {
    if (!isInitializing) {
      throw rejectCall("the application called " + method + ", which is not deterministic");
    }
  }

  // This method and the next two stay within the 35 bytes of bytecode that C1 inlines.
  public void chargeSteps(int stepCount) {
    if ((remainingSteps -= stepCount) < 0) {
      throw rejectForSteps();
    }
  }

  public int increaseDepth(int frameDepth) {
    if ((depth += frameDepth) > MAX_CALL_DEPTH) {
      throw rejectForDepth();
    }
    return depth;
  }

  public void decreaseDepth(int frameDepth) {
    depth -= frameDepth;
  }

  public void restoreDepth(int savedDepth) {
    depth = savedDepth;
  }

  public void chargeBytes(long byteCount) {
    long stepCount = byteCount >> LOG2_BYTES_PER_STEP;
    chargeSteps(stepCount > stepLimit ? stepLimit + 1 : (int) stepCount);
  }

  /** Throws an error of the JVM that caused {@code exception}, since no other member shares it. */
  public void checkException(Throwable exception) {
    Throwable cause = exception;
    for (int index = 0; cause != null && index < MAX_CAUSE_COUNT; index++) {
      if (cause instanceof StackOverflowError && isOverflowCyclic()) {
        throw rejectCall("the call recursed without end inside the JDK");
      } else if (cause instanceof VirtualMachineError error) {
        fatalError = error;
        remainingSteps = -1;
        throw error;
      }
      cause = cause.getCause();
    }
  }

  /**
   * A finite recursion can fit in another member's stack, whose frames are compiled. An endless one
   * overflows at every member.
   */
  private boolean isOverflowCyclic() {
    return !isInitializing && getUsedSteps() <= MAX_SHALLOW_STEPS;
  }

  private RejectedMessageException rejectForSteps() {
    return rejectCall(
        "the call's computation and allocation exceed its budget of steps=" + nominalLimit);
  }

  private RejectedMessageException rejectForDepth() {
    return rejectCall("the call's recursion exceeds its budget of callDepth=" + MAX_CALL_DEPTH);
  }
}
