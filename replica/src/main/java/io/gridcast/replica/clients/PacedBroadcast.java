package io.gridcast.replica.clients;

import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Spreads a frame that every member sends to every client over up to 0.25 s, so that neither side
 * falls behind on requests. Each slot begins with other clients, so all get a first copy early.
 */
final class PacedBroadcast<T> {
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MAX_STEP_COUNT = 25;
  private static final int MIN_RECIPIENTS_PER_STEP = 8;

  private final int slot;
  private final Queue<T> remainingRecipients = new ArrayDeque<>();
  private Consumer<T> sender = recipient -> {};
  private int recipientsPerStep;
  private long nextStepNanos;

  PacedBroadcast(int slot) {
    this.slot = slot;
  }

  /** Replaces the broadcast in progress. The recipients that it has not reached go first. */
  void startBroadcast(Collection<T> recipients, Consumer<T> newSender) {
    List<T> rotated = new ArrayList<>(recipients);
    Collections.rotate(rotated, slot * rotated.size() / Thresholds.SLOT_COUNT);
    remainingRecipients.retainAll(new HashSet<>(recipients));
    rotated.removeAll(new HashSet<>(remainingRecipients));
    remainingRecipients.addAll(rotated);
    sender = newSender;
    recipientsPerStep = Math.max(MIN_RECIPIENTS_PER_STEP, recipients.size() / MAX_STEP_COUNT + 1);
    nextStepNanos = Long.MIN_VALUE;
  }

  /** Returns when to call it again, or {@code Long.MAX_VALUE}. */
  long sendDueFrames(long nowNanos) {
    if (!remainingRecipients.isEmpty() && nowNanos >= nextStepNanos) {
      nextStepNanos = nowNanos + STEP_NANOS;
      for (int count = 0; count < recipientsPerStep && !remainingRecipients.isEmpty(); count++) {
        sender.accept(remainingRecipients.remove());
      }
    }
    return remainingRecipients.isEmpty() ? Long.MAX_VALUE : nextStepNanos;
  }
}
