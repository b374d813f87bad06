package io.gridcast.client.internal.request;

import io.gridcast.api.StateMachine;
import io.gridcast.client.ClientSettings;
import io.gridcast.client.OverloadedException;
import io.gridcast.protocol.Operation;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Counts the messages that await a result. It is thread-safe, so a caller is refused at once. */
public final class MessageBudget {
  private final ClientSettings settings;
  private int messageCount;
  private long byteCount;

  public MessageBudget(ClientSettings settings) {
    this.settings = settings;
  }

  /**
   * Counts {@code operation} until it is released.
   *
   * @return the refusal, or null if it fits
   * @throws IllegalArgumentException if its payload is too large
   */
  public synchronized @Nullable OverloadedException tryReserve(Operation operation) {
    checkPayloadSize(operation);
    if (messageCount >= settings.maxPendingMessages()
        || byteCount + operation.payload().length > settings.maxPendingBytes()) {
      return new OverloadedException(
          String.format(
              Locale.ROOT,
              "not sent: %d messages of %d bytes await a result, with maxPendingMessages=%d and maxPendingBytes=%d",
              messageCount,
              byteCount,
              settings.maxPendingMessages(),
              settings.maxPendingBytes()));
    }
    reserve(operation);
    return null;
  }

  public static void checkPayloadSize(Operation operation) {
    int payloadBytes = operation.payload().length;
    if (payloadBytes > StateMachine.MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "payloadBytes="
              + payloadBytes
              + " exceeds maxPayloadBytes="
              + StateMachine.MAX_PAYLOAD_BYTES);
    }
  }

  /** Counts one of the client's own operations, of which there are at most a few. */
  public synchronized void reserve(Operation operation) {
    messageCount++;
    byteCount += operation.payload().length;
  }

  public synchronized void release(Operation operation) {
    messageCount--;
    byteCount -= operation.payload().length;
  }
}
