package io.gridcast.client;

/** Why a message or subscription failed. Each subclass says whether the message was applied. */
public abstract class GridcastException extends RuntimeException {
  GridcastException(String message) {
    super(message, null, true, false); // The I/O thread's stack trace says nothing about the call.
  }

  /** Returns whether a message that is safe to repeat can succeed if it is sent again. */
  public final boolean isTransient() {
    return this instanceof ExpiredException
        || this instanceof OutcomeUnknownException
        || (this instanceof RejectedException rejection && rejection.isTemporary());
  }
}
