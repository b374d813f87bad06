package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.api.Enrollment;
import io.gridcast.api.Role;
import io.gridcast.api.Transaction;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes the updates that a call adds to the group stream to {@code observer} too. */
record ObservedTransaction(Transaction delegate, Consumer<byte[]> observer) implements Transaction {
  @Override
  public void appendStreamUpdate(byte[] payload) {
    delegate.appendStreamUpdate(payload);
    observer.accept(payload);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return delegate.get(key);
  }

  @Override
  public List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
    return delegate.scan(fromKey, toKey, maxCount);
  }

  @Override
  public Enrollment getEnrollment(ClientId client) {
    return delegate.getEnrollment(client);
  }

  @Override
  public long getCredentialGeneration(ClientId client) {
    return delegate.getCredentialGeneration(client);
  }

  @Override
  public long getRollbackMicros() {
    return delegate.getRollbackMicros();
  }

  @Override
  public long getRestoreMicros() {
    return delegate.getRestoreMicros();
  }

  @Override
  public void put(byte[] key, byte[] value) {
    delegate.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    delegate.delete(key);
  }

  @Override
  public void setTimer(byte[] key, long dueMicros) {
    delegate.setTimer(key, dueMicros);
  }

  @Override
  public void cancelTimer(byte[] key) {
    delegate.cancelTimer(key);
  }

  @Override
  public void markEssential() {
    delegate.markEssential();
  }

  @Override
  public void keepEffectsOnRejection() {
    delegate.keepEffectsOnRejection();
  }

  @Override
  public void creditUsage(ClientId writer, int byteCount) {
    delegate.creditUsage(writer, byteCount);
  }

  @Override
  public void setStreamPayload(byte[] payload) {
    delegate.setStreamPayload(payload);
    observer.accept(payload);
  }

  @Override
  public boolean sendEvent(ClientId recipient, String topic, byte[] payload, long expiryMicros) {
    return delegate.sendEvent(recipient, topic, payload, expiryMicros);
  }

  @Override
  public void broadcastEvent(Role role, String topic, byte[] payload, long expiryMicros) {
    delegate.broadcastEvent(role, topic, payload, expiryMicros);
  }
}
