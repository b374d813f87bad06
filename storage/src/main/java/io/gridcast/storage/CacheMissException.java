package io.gridcast.storage;

/**
 * Unwinds the work of a {@link NonBlockingReader}. A stack trace would cost more than that work.
 */
public final class CacheMissException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CacheMissException() {
    super("the read is repeated after its blocks have been loaded", null, false, false);
  }
}
