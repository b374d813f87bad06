package io.gridcast.worker.budget;

import java.util.regex.Pattern;

/**
 * The input of a regular expression. Each read is a step, which bounds its backtracking. Its
 * recursion is bounded by a count of frames, which unlike their size does not depend on the JIT.
 */
public final class MeteredText implements CharSequence {
  private static final int MAX_FRAME_COUNT = 420_000;

  /** This many interpreted frames fit in the stack, beside the jar's. */
  private static final int SAFE_FRAME_COUNT = 640_000;

  private static final int FRAME_STEPS = 50;
  private static final int FRAMES_PER_GROUP = 4;
  private static final StackWalker WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private final CharSequence text;
  private final CallBudget budget;
  private final int maxFramesPerRead;
  private final int uncheckedLength;
  private int uncheckedReadCount;

  public MeteredText(String regex, CharSequence text, CallBudget budget) {
    this.text = text;
    this.budget = budget;
    int groupCount = 0;
    for (int index = 0; (index = regex.indexOf('(', index) + 1) > 0; ) {
      groupCount++;
    }
    this.maxFramesPerRead = FRAMES_PER_GROUP * (groupCount + 1);
    // Only a group recurses for each repetition.
    this.uncheckedLength =
        groupCount == 0 ? Integer.MAX_VALUE : SAFE_FRAME_COUNT / maxFramesPerRead;
    this.uncheckedReadCount = uncheckedLength;
  }

  @Override
  public int length() {
    return text.length();
  }

  @Override
  public char charAt(int index) {
    budget.chargeSteps(1);
    // Each frame belongs to a character before the current one, so a short text needs no check.
    if (--uncheckedReadCount < 0 && index >= uncheckedLength) {
      checkDepth();
    }
    return text.charAt(index);
  }

  @Override
  public CharSequence subSequence(int start, int end) {
    CharSequence part = text.subSequence(start, end);
    budget.chargeBytes(end - start);
    return part;
  }

  @Override
  public String toString() {
    return text.toString();
  }

  private void checkDepth() {
    long frameCount =
        WALKER.walk(
            frames ->
                frames
                    .dropWhile(frame -> !isInMatcher(frame))
                    .takeWhile(MeteredText::isInMatcher)
                    .limit(MAX_FRAME_COUNT + 1)
                    .count());
    if (frameCount > MAX_FRAME_COUNT) {
      throw budget.rejectCall(
          "a regular expression's recursion exceeds frameCount=" + MAX_FRAME_COUNT);
    }
    budget.chargeSteps(FRAME_STEPS * (int) frameCount);
    uncheckedReadCount = (SAFE_FRAME_COUNT - (int) frameCount) / maxFramesPerRead;
  }

  @SuppressWarnings("ReferenceEquality") // Package names are interned.
  private static boolean isInMatcher(StackWalker.StackFrame frame) {
    return frame.getDeclaringClass().getPackageName() == Pattern.class.getPackageName();
  }
}
