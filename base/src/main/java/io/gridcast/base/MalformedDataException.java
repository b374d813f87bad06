package io.gridcast.base;

/** Reports bytes that are not a valid encoding. It is the only exception that a decoder throws. */
public final class MalformedDataException extends RuntimeException {
  public MalformedDataException(String message) {
    super(message, null, false, false); // No stack trace: a hostile peer chooses how often.
  }
}
