package io.gridcast.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Read access to the replicated key-value state. Keys sort as unsigned bytes. */
public interface StateReader {
  int MAX_KEY_BYTES = 256;
  int MAX_VALUE_BYTES = 128 * 1024;

  /** Returns a copy of the value of {@code key}, or null if there is none. */
  byte @Nullable [] get(byte[] key);

  /**
   * Returns the first {@code maxCount} entries with {@code fromKey <= key < toKey}, in key order.
   */
  List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount);

  /** Returns whether {@code client} has a credential for this group. */
  Enrollment getEnrollment(ClientId client);

  /**
   * Returns a number that rises whenever the credentials of {@code client} are revoked, also if it
   * gets a new one in the same step. It is 0 for an unknown client.
   */
  default long getCredentialGeneration(ClientId client) {
    return 0;
  }

  /**
   * Returns the agreed time at which this group was last restored from a backup, truncated or
   * started by force, or 0 if it never was. Each resets the state's counters, so add this to a
   * number that must not repeat. An added group starts with the time at which it began empty, and
   * so does a moved group after a format, since either may have had an earlier state.
   */
  default long getRestoreMicros() {
    return 0;
  }

  /**
   * Like {@link #getRestoreMicros}, but it also rises at each epoch after the group's first, since
   * one follows a restore of the hosts' disks.
   */
  default long getRollbackMicros() {
    return getRestoreMicros();
  }

  /**
   * Checks that {@code client} has or had a credential for this group.
   *
   * @throws RejectedMessageException if it never had one
   */
  default void requireKnownClient(ClientId client) {
    if (getEnrollment(client) == Enrollment.UNKNOWN) {
      throw new RejectedMessageException(
          client + " is not provisioned in this group: it is in another group, or was never added");
    }
  }
}
