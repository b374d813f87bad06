package io.gridcast.grid.message;

/** How a value compares with its point's definition. The ordinal is the stored code. */
public enum AlarmCondition {
  NORMAL,
  /** A switch is not in its normal state, or an extension has raised the alarm. */
  ABNORMAL,
  LOW,
  LOW_LOW,
  HIGH,
  HIGH_HIGH,
  /** The value has the quality {@code INVALID}. */
  INVALID,
  /** The value has another type than the list gives it, so no scale or limit applies. */
  WRONG_TYPE;

  /** Returns whether this follows {@code previous} on the way back to normal. */
  public boolean isRecoveryFrom(AlarmCondition previous) {
    return this == NORMAL
        || (this == LOW && previous == LOW_LOW)
        || (this == HIGH && previous == HIGH_HIGH);
  }
}
