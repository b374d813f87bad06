package io.gridcast.bench;

/** The benchmark could not run. The message is one line that names the cause. */
public final class BenchException extends RuntimeException {
  public BenchException(String message) {
    super(message);
  }

  public BenchException(String message, Throwable cause) {
    super(message, cause);
  }
}
