package io.gridcast.audit.check;

import io.gridcast.audit.history.Delivery;
import io.gridcast.audit.history.Subscriber;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Checks that subscribers agree on each stream, and that views succeed one another. */
final class StreamChecker {
  private StreamChecker() {}

  /** Returns the group stream, merged from all of its subscribers. */
  static List<Delivery> checkStreams(GroupHistory history, boolean allowsMoves, Verdict verdict) {
    Map<String, NavigableMap<Long, Delivery>> streams = new HashMap<>();
    for (Subscriber subscriber : history.subscribers) {
      String name =
          subscriber.stream() == StreamId.OUTBOX ? subscriber.client() : subscriber.stream().name();
      mergeSubscriber(
          subscriber, streams.computeIfAbsent(name, unused -> new TreeMap<>()), verdict);
    }
    List<Delivery> groupStream =
        List.copyOf(streams.getOrDefault(StreamId.GROUP.name(), new TreeMap<>()).values());
    checkViews(groupStream, allowsMoves, verdict);
    return groupStream;
  }

  private static void mergeSubscriber(
      Subscriber subscriber, Map<Long, Delivery> stream, Verdict verdict) {
    String name = subscriber.formatName();
    verdict.checkCondition(
        Promise.AVAILABILITY,
        subscriber.error().isEmpty() && subscriber.startSequence() > 0,
        "the subscription failed",
        name,
        subscriber.error());
    long expectedSequence = subscriber.startSequence();
    Delivery previous = null;
    for (Delivery delivery : subscriber.deliveries()) {
      verdict.checkCondition(
          Promise.ONE_ORDER,
          delivery.sequence() == expectedSequence,
          "sequence numbers are not consecutive",
          name,
          expectedSequence,
          delivery);
      if (delivery.type() == Delivery.Type.GAP) {
        expectedSequence = delivery.number();
        continue;
      }
      expectedSequence = delivery.sequence() + 1;
      Delivery other = stream.putIfAbsent(delivery.sequence(), delivery);
      if (other != null) {
        verdict.checkCondition(
            Promise.ONE_ORDER,
            other.listAgreedFields().equals(delivery.listAgreedFields()),
            "subscribers disagree",
            name,
            delivery,
            other);
      }
      if (previous != null) {
        verdict.checkCondition(
            Promise.ONE_ORDER,
            previous.logIndex() <= delivery.logIndex()
                && previous.timestampMicros() <= delivery.timestampMicros(),
            "logIndex or timestampMicros decreases",
            name,
            previous,
            delivery);
      }
      previous = delivery;
    }
  }

  /** A shard's view changes one slot or empties all, so only a move brings a whole new quorum. */
  private static boolean isArrival(Delivery previous, Delivery view) {
    List<Long> keys = listKeys(view);
    return keys.size() >= Thresholds.QUORUM && Collections.disjoint(keys, previous.slotKeys());
  }

  private static List<Long> listKeys(Delivery view) {
    return view.slotKeys().stream().filter(key -> key != 0).toList();
  }

  private static void checkViews(List<Delivery> groupStream, boolean allowsMoves, Verdict verdict) {
    // For each shard that the group has left, the keys of its last view there.
    List<List<Long>> departures = new ArrayList<>();
    Set<Long> retiredKeys = new HashSet<>();
    Delivery previous = null;
    for (Delivery view : groupStream) {
      if (view.type() != Delivery.Type.VIEW) {
        continue;
      }
      if (previous != null) {
        verdict.checkCondition(
            Promise.VIEW_SUCCESSION,
            view.number() == previous.number() + 1,
            "view numbers are not consecutive",
            previous,
            view);
        previous.slotKeys().stream()
            .filter(key -> key != 0 && !view.slotKeys().contains(key))
            .forEach(retiredKeys::add);
        if (allowsMoves && isArrival(previous, view)) {
          List<Long> returningKeys =
              departures.stream()
                  .filter(keys -> !Collections.disjoint(keys, view.slotKeys()))
                  .findFirst()
                  .orElse(List.of());
          returningKeys.stream().filter(view.slotKeys()::contains).forEach(retiredKeys::remove);
          departures.remove(returningKeys);
          departures.add(listKeys(previous));
        }
      }
      verdict.checkCondition(
          Promise.VIEW_SUCCESSION,
          Collections.disjoint(retiredKeys, view.slotKeys()),
          "a retired key is in a view",
          view);
      previous = view;
    }
  }
}
