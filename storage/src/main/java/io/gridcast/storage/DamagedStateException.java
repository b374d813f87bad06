package io.gridcast.storage;

/**
 * Stored state does not match its digest. The process ends, and its successor repairs the state.
 */
public final class DamagedStateException extends RuntimeException {
  public DamagedStateException(String message) {
    super(message);
  }

  public DamagedStateException(RuntimeException cause) {
    super(cause.getMessage(), cause);
  }
}
