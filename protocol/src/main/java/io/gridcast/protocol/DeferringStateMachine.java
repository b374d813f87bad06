package io.gridcast.protocol;

import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.Transaction;
import org.jspecify.annotations.Nullable;

/** The direct part of a version with an extension, which can record a deferred call's failure. */
public interface DeferringStateMachine extends StateMachine {
  /**
   * Applies an update in place of a worker's call of it, which was rejected with {@code reason}. It
   * must not defer. If it throws, the worker's rejection stands. No quota refuses its effects, so
   * it must write only rows whose number and size are bounded.
   */
  byte[] applyRejectedUpdate(Message message, String reason, Transaction transaction);

  /**
   * Returns the payload to publish for an event of a substation's update, if the event's time is
   * {@code delayMicros} later than the call's. It must not throw.
   *
   * @param topic that of a broadcast event, or null in the group stream
   */
  byte[] adjustDelayedEvent(@Nullable String topic, byte[] payload, long delayMicros);
}
