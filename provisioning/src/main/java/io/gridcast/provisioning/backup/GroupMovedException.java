package io.gridcast.provisioning.backup;

/** A group has left the shard with which a backup or a restore exchanges its files. */
final class GroupMovedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  GroupMovedException(int group, int shard) {
    super("group=%s has moved out of shard=%s; repeat the command".formatted(group, shard));
  }
}
