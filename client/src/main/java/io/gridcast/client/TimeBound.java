package io.gridcast.client;

/**
 * An agreed time that the cell had certainly reached when the client returned this.
 *
 * @param epochMicros the start of the group's epoch, outside which the bound says nothing
 * @param historyNumber see {@link MessagePosition#historyNumber}
 */
public record TimeBound(long earliestMicros, long epochMicros, int historyNumber) {
  /** Returns {@code options} for a message that is valid only in this history and epoch. */
  public SendOptions bindOptions(SendOptions options) {
    long basisMicros = Math.max(1, epochMicros);
    return new SendOptions(
        options.expiry(),
        options.timeout(),
        options.urgent(),
        options.historyId(),
        options.historyNumber() == 0 ? historyNumber : options.historyNumber(),
        options.basisMicros() == 0 ? basisMicros : Math.min(basisMicros, options.basisMicros()),
        options.basis());
  }
}
