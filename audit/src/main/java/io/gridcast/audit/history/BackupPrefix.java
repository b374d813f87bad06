package io.gridcast.audit.history;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Selects the part of a history that a restored deployment must continue. */
public final class BackupPrefix {
  private BackupPrefix() {}

  /**
   * Keeps what was ordered up to each group's index in {@code lastIndexes}. It also keeps every
   * call that returned before {@code backupStartMicros}, so that the checker reports one that the
   * backup lacks.
   */
  public static History selectPrefix(
      History history, Map<Integer, Long> lastIndexes, long backupStartMicros) {
    List<Subscriber> subscribers =
        history.subscribers().stream()
            .filter(subscriber -> !subscriber.replay())
            .map(
                subscriber ->
                    truncateSubscriber(
                        subscriber, lastIndexes.getOrDefault(subscriber.group(), 0L)))
            .toList();
    Set<Long> orderedDigests =
        subscribers.stream()
            .flatMap(subscriber -> subscriber.deliveries().stream())
            .map(Delivery::digest)
            .collect(Collectors.toSet());
    Set<Long> callIds = new HashSet<>();
    history.completions().stream()
        .filter(completion -> completion.returnMicros() < backupStartMicros)
        .forEach(completion -> callIds.add(completion.id()));
    history.calls().stream()
        .filter(call -> orderedDigests.contains(call.digest()))
        .forEach(call -> callIds.add(call.id()));
    return new History(
        history.version(),
        history.calls().stream().filter(call -> callIds.contains(call.id())).toList(),
        history.completions().stream()
            .filter(completion -> callIds.contains(completion.id()))
            .toList(),
        subscribers,
        history.phases());
  }

  private static Subscriber truncateSubscriber(Subscriber subscriber, long lastIndex) {
    List<Delivery> deliveries = subscriber.deliveries();
    int count = deliveries.size();
    while (count > 0
        && (deliveries.get(count - 1).type() == Delivery.Type.GAP
            || deliveries.get(count - 1).logIndex() > lastIndex)) {
      count--;
    }
    return new Subscriber(
        subscriber.group(),
        subscriber.client(),
        subscriber.stream(),
        false,
        subscriber.startSequence(),
        deliveries.subList(0, count),
        subscriber.error());
  }
}
