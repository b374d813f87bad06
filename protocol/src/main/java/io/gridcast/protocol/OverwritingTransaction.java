package io.gridcast.protocol;

import io.gridcast.api.Transaction;

/**
 * A transaction that can replace a row without reading it, for the bundled application. The quota
 * needs only the old value's length. See journal/cpu-at-true-size.md.
 */
public interface OverwritingTransaction extends Transaction {
  /** The previous length of a row that does not exist. */
  int NO_ROW = -1;

  /**
   * Has the effects and the price of {@link #put}, if {@code previousLength} is the length of the
   * row's current value, or {@link #NO_ROW}. Any other length falsifies the state's usage.
   */
  void overwrite(byte[] key, byte[] value, int previousLength);

  /** Calls {@link #overwrite} if {@code transaction} has it, and otherwise {@link #put}. */
  static void overwriteRow(Transaction transaction, byte[] key, byte[] value, int previousLength) {
    if (transaction instanceof OverwritingTransaction overwriting) {
      overwriting.overwrite(key, value, previousLength);
    } else {
      transaction.put(key, value);
    }
  }
}
