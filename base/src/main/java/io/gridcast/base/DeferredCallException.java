package io.gridcast.base;

/**
 * Thrown by the direct part of a version with an extension, for a call that needs the extension's
 * code. The replica discards the call's effects, and has a worker make it in a verified round.
 */
public final class DeferredCallException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DeferredCallException() {
    super(null, null, false, false);
  }
}
