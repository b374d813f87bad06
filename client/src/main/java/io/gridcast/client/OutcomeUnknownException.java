package io.gridcast.client;

/**
 * The message may or may not have been applied. It is applied at most once, and never after its
 * expiry or after a later message of the same {@code GroupClient}.
 */
public class OutcomeUnknownException extends GridcastException {
  public OutcomeUnknownException(String message) {
    super(message);
  }
}
