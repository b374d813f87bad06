package io.gridcast.replica.rounds;

/** Whether a client may follow a stream. */
public enum SubscriptionAccess {
  ALLOWED,
  DENIED,
  /** The question must be repeated, since the worker has not answered yet. */
  PENDING
}
