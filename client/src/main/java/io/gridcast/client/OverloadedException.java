package io.gridcast.client;

/** Too many messages await a result. This one was not sent, so it is safe to submit it again. */
public final class OverloadedException extends GridcastException {
  public OverloadedException(String message) {
    super(message);
  }
}
