package io.gridcast.storage.backup;

/** A group has refused a backup or a restore, or has made no progress with it. */
public final class TransferException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public TransferException(String message) {
    super(message);
  }
}
