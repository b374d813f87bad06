package io.gridcast.client;

/** A cursor or a subscription's start is past the stream's end, or in another stream or history. */
public final class InvalidCursorException extends GridcastException {
  public InvalidCursorException(String message) {
    super(message);
  }
}
