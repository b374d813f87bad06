package io.gridcast.replica.budget;

/** The input of a regular expression. Each read is a step, which bounds its backtracking. */
public final class MeteredText implements CharSequence {
  private final CharSequence text;
  private final CallBudget budget;

  public MeteredText(CharSequence text, CallBudget budget) {
    this.text = text;
    this.budget = budget;
  }

  @Override
  public int length() {
    return text.length();
  }

  @Override
  public char charAt(int index) {
    budget.chargeSteps(1);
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
}
