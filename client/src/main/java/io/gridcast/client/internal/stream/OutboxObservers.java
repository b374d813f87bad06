package io.gridcast.client.internal.stream;

import io.gridcast.client.GroupClient;
import io.gridcast.client.OutboxObserver;
import io.gridcast.client.WithdrawalCheck;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.Event;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The observers of one outbox, for all of a runtime's clients that read it. It is thread-safe. */
public final class OutboxObservers {
  private final Map<Class<?>, OutboxObserver> observers = new ConcurrentHashMap<>();
  private final Map<Thread, Event> currentEvents = new ConcurrentHashMap<>();

  /**
   * From before each listener's call, which may write to the payload. Arrays compare by identity.
   */
  private final Map<Event, Integer> checksums = Collections.synchronizedMap(new WeakHashMap<>());

  public OutboxObservers() {
    for (OutboxObserver observer :
        ServiceLoader.load(OutboxObserver.class, OutboxObserver.class.getClassLoader())) {
      observers.put(observer.getClass(), observer);
    }
  }

  /** An observer that a listener creates also sees that listener's event. */
  <T extends OutboxObserver> T getObserver(Class<T> type, Supplier<T> factory) {
    return type.cast(
        observers.computeIfAbsent(
            type,
            unused -> {
              T observer = factory.get();
              Event event = currentEvents.get(Thread.currentThread());
              if (event != null) {
                observer.onCallStart(event);
              }
              return observer;
            }));
  }

  List<WithdrawalCheck> createWithdrawalChecks(GroupClient client) {
    return observers.values().stream()
        .map(observer -> observer.createWithdrawalCheck(client))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the checksum that {@code event} had at the first call, which precedes its delivery. */
  int getChecksum(Event event) {
    return checksums.computeIfAbsent(event, Acknowledgement::computeChecksum);
  }

  /** Returns whether this thread is in a listener's call. */
  boolean isInCall() {
    return currentEvents.containsKey(Thread.currentThread());
  }

  /** Runs the listener's {@code call} for {@code event}. */
  void runCall(Event event, Runnable call) {
    observers.values().forEach(observer -> observer.onCallStart(event));
    currentEvents.put(Thread.currentThread(), event);
    try {
      call.run();
    } finally {
      currentEvents.remove(Thread.currentThread());
      observers.values().forEach(OutboxObserver::onCallEnd);
    }
  }
}
