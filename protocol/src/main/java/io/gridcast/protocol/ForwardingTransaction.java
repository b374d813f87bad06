package io.gridcast.protocol;

import io.gridcast.api.ClientId;
import io.gridcast.api.Enrollment;
import io.gridcast.api.Role;
import io.gridcast.api.Transaction;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Passes every call to another transaction. A wrapper overrides what it changes. */
public interface ForwardingTransaction extends Transaction {
  Transaction delegate();

  @Override
  default void appendStreamUpdate(byte[] payload) {
    delegate().appendStreamUpdate(payload);
  }

  @Override
  default byte @Nullable [] get(byte[] key) {
    return delegate().get(key);
  }

  @Override
  default List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
    return delegate().scan(fromKey, toKey, maxCount);
  }

  @Override
  default Enrollment getEnrollment(ClientId client) {
    return delegate().getEnrollment(client);
  }

  @Override
  default long getCredentialGeneration(ClientId client) {
    return delegate().getCredentialGeneration(client);
  }

  @Override
  default long getRollbackMicros() {
    return delegate().getRollbackMicros();
  }

  @Override
  default long getRestoreMicros() {
    return delegate().getRestoreMicros();
  }

  @Override
  default void put(byte[] key, byte[] value) {
    delegate().put(key, value);
  }

  @Override
  default void delete(byte[] key) {
    delegate().delete(key);
  }

  @Override
  default void setTimer(byte[] key, long dueMicros) {
    delegate().setTimer(key, dueMicros);
  }

  @Override
  default void cancelTimer(byte[] key) {
    delegate().cancelTimer(key);
  }

  @Override
  default void markEssential() {
    delegate().markEssential();
  }

  @Override
  default void markUrgent() {
    delegate().markUrgent();
  }

  @Override
  default void keepEffectsOnRejection() {
    delegate().keepEffectsOnRejection();
  }

  @Override
  default void creditUsage(ClientId writer, int byteCount) {
    delegate().creditUsage(writer, byteCount);
  }

  @Override
  default void setStreamPayload(byte[] payload) {
    delegate().setStreamPayload(payload);
  }

  @Override
  default boolean sendEvent(ClientId recipient, String topic, byte[] payload, long expiryMicros) {
    return delegate().sendEvent(recipient, topic, payload, expiryMicros);
  }

  @Override
  default void broadcastEvent(Role role, String topic, byte[] payload, long expiryMicros) {
    delegate().broadcastEvent(role, topic, payload, expiryMicros);
  }
}
