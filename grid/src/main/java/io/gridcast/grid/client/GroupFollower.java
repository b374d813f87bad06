package io.gridcast.grid.client;

import io.gridcast.client.EventListener;
import io.gridcast.client.GroupClient;
import io.gridcast.client.InvalidCursorException;
import io.gridcast.client.StreamCursor;
import io.gridcast.client.StreamStart;
import io.gridcast.grid.message.Page;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.SnapshotPoint;
import io.gridcast.grid.message.StreamFilters;
import io.gridcast.grid.message.SubstationPoint;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamFilter;
import io.gridcast.wormhole.api.View;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Follows one group for a {@link FleetSubscription}. It inserts each page of a snapshot at its
 * exact position in the stream, so the progress of a snapshot is a single point.
 */
final class GroupFollower implements EventListener {
  /** Where a group without a saved position starts. */
  enum Start {
    NOW,
    NOW_WITH_GAP,
    /** At the start of the subscription that gave the cursor, or else like the previous. */
    RESUMED,
    OLDEST
  }

  private final FleetSubscription owner;
  private final GroupClient client;
  private final int group;
  private final FleetSelection selection;
  private final SnapshotReader snapshot;

  private volatile Start first;

  // Only the calls of the group's listener use these, and those come one at a time.
  private final LapsedPoints lapsedPoints = new LapsedPoints();
  private @Nullable GroupPosition position;
  private long reachedSequence;
  private boolean hasInvalidCursor;

  GroupFollower(
      FleetSubscription owner,
      GroupClient client,
      FleetSelection selection,
      SnapshotReader snapshot,
      Start first,
      @Nullable GroupPosition saved) {

    this.first = first;
    this.owner = owner;
    this.client = client;
    this.group = client.getGroup();
    this.selection = selection;
    this.snapshot = snapshot;
    this.position = saved;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Either outcome subscribes.
  void startFollowing() {
    if (position == null && first == Start.RESUMED) {
      owner
          .getResumedStartNanos()
          .whenComplete(
              (startNanos, failure) -> {
                first = failure == null ? Start.NOW : Start.NOW_WITH_GAP;
                subscribeSince(failure == null ? startNanos : owner.getSubscribedAtNanos());
              });
      return;
    }
    // With a snapshot, a gap ends at the subscription's start, so the later alarms are delivered.
    if (position == null
        && (first == Start.NOW || (first == Start.NOW_WITH_GAP && selection.hasSnapshot()))) {
      subscribeSince(owner.getSubscribedAtNanos());
      return;
    }
    StreamStart unsaved = first == Start.OLDEST ? StreamStart.OLDEST : StreamStart.NOW;
    subscribeAt(position == null ? unsaved : StreamStart.at(position.stream()));
  }

  @Override
  public StreamFilter getFilter() {
    return owner.getFilter();
  }

  /** The owner checks each command after its queue. */
  @Override
  public boolean needsWithdrawalCheck() {
    return false;
  }

  @Override
  public void onStart(StreamCursor start) {
    if (hasInvalidCursor) {
      onHistoryChange(start);
      return;
    }
    reachedSequence = start.nextSequence();
    boolean hasGap =
        position == null
            && first == Start.NOW_WITH_GAP
            && reachedSequence > 1
            && owner.mayHaveSelectedEvents(group);
    emitEvent(
        hasGap ? new FleetEvent.Gap(group, 1, reachedSequence) : null,
        position == null
            ? createPosition(start, selection.hasSnapshot())
            : position.withStream(start));
    emitPages();
  }

  @Override
  public void onHistoryChange(StreamCursor start) {
    lapsedPoints.removeAll();
    snapshot.discardPages();
    reachedSequence = start.nextSequence();
    emitEvent(new FleetEvent.HistoryChange(group), createPosition(start, false));
    emitPages();
  }

  @Override
  public void onGap(long firstMissing, long nextSequence) {
    lapsedPoints.removeAll();
    // A stream can have many gaps in a row, which need only one snapshot.
    if (!PointRange.ALL.equals(getPosition().unlisted()) || !snapshot.hasPageAfter(nextSequence)) {
      snapshot.discardPages();
    }
    reachedSequence = nextSequence;
    emitEvent(
        new FleetEvent.Gap(group, firstMissing, nextSequence),
        createPosition(getPosition().stream().withNextSequence(nextSequence), false));
    emitPages();
  }

  @Override
  public void onEvent(Event event) {
    advancePast(
        event,
        getPosition().isIncludedInSnapshot(event)
            ? null
            : new FleetEvent.Change(group, event, false));
  }

  @Override
  public void onExpired(Event event) {
    advancePast(event, new FleetEvent.Change(group, event, true));
  }

  @Override
  public void onView(Event event, View view) {
    advancePast(event, new FleetEvent.ViewChange(group, event, view));
  }

  @Override
  public void onExcluded(Event event) {
    advancePast(event, null);
  }

  @Override
  public void onSkip(long nextSequence) {
    reachedSequence = nextSequence;
    emitPages();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Either outcome subscribes.
  private void subscribeSince(long startNanos) {
    new StartLocator(client, selection.stream(), getFilter(), startNanos)
        .locateStart()
        .whenComplete(
            (start, failure) -> {
              first = failure == null ? first : Start.NOW_WITH_GAP;
              subscribeAt(failure == null ? StreamStart.at(start) : StreamStart.NOW);
            });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Each outcome reaches the owner.
  private void subscribeAt(StreamStart start) {
    client
        .subscribe(selection.stream(), start, this)
        .getTermination()
        .whenComplete(
            (result, failure) -> {
              snapshot.discardPages();
              Throwable cause =
                  failure instanceof CompletionException ? failure.getCause() : failure;
              if (cause instanceof InvalidCursorException && !hasInvalidCursor) {
                hasInvalidCursor = true;
                subscribeAt(StreamStart.OLDEST);
              } else if (cause != null) {
                owner.failGroup(client, cause);
              }
            });
  }

  private void advancePast(Event event, @Nullable FleetEvent output) {

    reachedSequence = event.sequence() + 1;
    StreamCursor next = getPosition().stream().advancePast(event);
    if (output != null && selection.hasSnapshot() && StreamFilters.isPointListChange(event)) {
      // The values have another scale or name now, and no update says so.
      lapsedPoints.removeAll();
      if (!PointRange.ALL.equals(getPosition().unlisted())
          || !snapshot.hasPageAfter(reachedSequence)) {
        snapshot.discardPages();
      }
      emitEvent(output, createPosition(next, false));
    } else {
      emitEvent(output, getPosition().withStream(next));
    }
    if (!lapsedPoints.isEmpty()) {
      for (SnapshotPoint entry : lapsedPoints.applyEvent(event)) {
        owner.emitEvent(
            new FleetEvent.Point(group, entry.point(), true, entry.topicalMillis()), null);
      }
      if (lapsedPoints.isEmpty()) {
        emitEvent(null, getPosition());
      }
    }
    emitPages();
  }

  private void emitPages() {
    for (PointRange unlisted = getPosition().unlisted(); unlisted != null; ) {
      Page<SnapshotPoint> page = snapshot.pollPage(unlisted, reachedSequence);
      if (page == null) {
        return;
      }
      for (SnapshotPoint entry : page.entries()) {
        SubstationPoint point = lapsedPoints.applyDeadline(entry);
        PointRange rest =
            new PointRange(point.substation(), point.state().point(), Integer.MAX_VALUE);
        emitEvent(
            new FleetEvent.Point(group, point, entry.hasDeadline(), entry.topicalMillis()),
            getPosition().withUnlisted(rest));
      }
      unlisted = page.remainder();
      emitEvent(
          unlisted == null ? new FleetEvent.SnapshotEnd(group) : null,
          getPosition().withUnlisted(unlisted));
    }
  }

  private GroupPosition createPosition(StreamCursor start, boolean isFirstSnapshot) {
    return new GroupPosition(
        start, selection.hasSnapshot() ? PointRange.ALL : null, isFirstSnapshot);
  }

  private void emitEvent(@Nullable FleetEvent event, GroupPosition next) {
    position = next;
    // A restart forgets the lapsed points, so it must take the snapshot again.
    owner.emitEvent(event, lapsedPoints.isEmpty() ? next : createPosition(next.stream(), false));
  }

  private GroupPosition getPosition() {
    return Objects.requireNonNull(position);
  }
}
