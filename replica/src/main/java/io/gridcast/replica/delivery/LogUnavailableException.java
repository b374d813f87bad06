package io.gridcast.replica.delivery;

/** No peer supplies data that checkpoints have passed. The successor restores a newer one. */
public final class LogUnavailableException extends IllegalStateException {
  LogUnavailableException(String dataKind, long index) {
    super(
        "no peer supplies the "
            + dataKind
            + " at index="
            + index
            + "; restarting from a checkpoint");
  }
}
