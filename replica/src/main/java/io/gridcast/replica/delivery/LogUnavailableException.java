package io.gridcast.replica.delivery;

/** The replica cannot follow the log from its position. The successor restores a checkpoint. */
public final class LogUnavailableException extends IllegalStateException {
  LogUnavailableException(String dataKind, long index) {
    super(
        "no peer supplies the "
            + dataKind
            + " at index="
            + index
            + "; restarting from a checkpoint");
  }

  LogUnavailableException(long unappliedCount) {
    super("unappliedEntryCount=" + unappliedCount + ": too far behind the shard");
  }
}
