package io.gridcast.client;

import io.gridcast.protocol.Event;
import io.gridcast.wormhole.api.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Records a subscription's calls as text. */
class EventRecorder implements EventListener {
  final List<String> calls = Collections.synchronizedList(new ArrayList<>());

  /** Returns the calls for a subscription that delivers {@code first} through {@code last}. */
  static List<String> listCalls(long first, long last) {
    List<String> expected = new ArrayList<>(List.of("start " + first));
    for (long sequence = first; sequence <= last; sequence++) {
      expected.add("event " + sequence);
    }
    return expected;
  }

  @Override
  public void onStart(long nextSequence) {
    calls.add("start " + nextSequence);
  }

  @Override
  public void onEvent(Event event) {
    calls.add(
        (Arrays.equals(event.payload(), Forgeries.FORGED_VALUE) ? "forged " : "event ")
            + event.sequence());
  }

  @Override
  public void onExpired(Event event) {
    calls.add("expired " + event.sequence());
  }

  @Override
  public void onGap(long firstMissing, long nextSequence) {
    calls.add("gap " + firstMissing + " " + nextSequence);
  }

  @Override
  public void onHistoryChange(StreamCursor cursor) {
    calls.add("history change " + cursor.nextSequence());
  }

  @Override
  public void onView(Event event, View view) {
    calls.add("view " + view.number());
  }

  void recordFailure(GridcastException failure) {
    calls.add(failure.getClass().getSimpleName());
  }
}
