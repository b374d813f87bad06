package io.gridcast.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.cli.grid.CommandRun;
import io.gridcast.grid.client.FleetClient;
import io.gridcast.grid.client.FleetCursor;
import io.gridcast.grid.client.FleetEvent;
import io.gridcast.grid.client.FleetSelection;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.Page;
import io.gridcast.grid.message.PointFilter;
import io.gridcast.grid.message.SubstationPoint;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.StreamId;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A console and a substation whose default group is 0, but which is in group 1. */
class AssignedSubstationTest extends FleetFixture {
  private static final int SUBSTATION = 4000;
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(10);

  private final BlockingQueue<FleetEvent> events = new LinkedBlockingQueue<>();

  /** Its lists are empty. */
  @BeforeEach
  void installApplication() {
    runInGroup(
        () ->
            group.application =
                operation -> {
                  // A command follows a read of the time only while the client has no lease.
                  GridQuery<?> query =
                      operation.kind() == Operation.Kind.UPDATE
                          ? null
                          : GridQuery.decode(operation.payload());
                  if (query == null || query instanceof GridQuery.ReadCommand) {
                    return new Outcome(false, "it is not provisioned here".getBytes(UTF_8));
                  }
                  return new Outcome(true, new Page<SubstationPoint>(List.of(), null).encode());
                });
  }

  @Test
  void filterFollowsEveryGroupWhileTheAssignmentsAreUnknown() throws Exception {
    answeringSlotCount = 0;

    followSubstation(createFleet(fleetBundle));

    assertThat(List.of(takeElement(events), takeElement(events)))
        .containsExactlyInAnyOrder(new FleetEvent.SnapshotEnd(0), new FleetEvent.SnapshotEnd(1));
  }

  @Test
  void filterLeavesAGroupOnceTheCellHasRuledItOut() throws Exception {
    assignSubstation(SUBSTATION, 1);
    answeringSlotCount = 0;
    SubstationGroups groups = new SubstationGroups(fleetBundle).fetchAssignments(Duration.ZERO);
    Subscription subscription = followAlarms(groups, FleetCursor.START);
    waitForEvent(0);

    answeringSlotCount = 7;
    groups.fetchAssignments(FETCH_TIMEOUT);

    List<Integer> eventGroups;
    do {
      runInGroup(() -> group.emitEvents(1));
      Thread.sleep(1000);
      eventGroups = drainEvents().stream().map(FleetEvent::group).distinct().toList();
    } while (!eventGroups.equals(List.of(1)));
    assertThat(subscription.getTermination()).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unconfirmedGroupReportsAGapOnlyIfItHasTheSubstation(boolean hasSubstation) throws Exception {
    if (hasSubstation) {
      runInGroup(() -> group.application = operation -> new Outcome(true, new byte[1]));
    }
    runInGroup(() -> group.emitEvents(1));
    BlockingQueue<FleetCursor> cursors = new LinkedBlockingQueue<>();
    createFleet(fleetBundle)
        .subscribe(
            new FleetSelection(StreamId.ROLE, Set.of(1), PointFilter.ALL, false, true),
            FleetCursor.START,
            (event, cursor) -> cursors.add(cursor));
    answeringSlotCount = 0;

    followAlarms(
        new SubstationGroups(fleetBundle).fetchAssignments(Duration.ZERO), takeElement(cursors));

    assertThat(waitForEvent(0))
        .isInstanceOf(hasSubstation ? FleetEvent.Gap.class : FleetEvent.Change.class);
  }

  @Test
  void resumedFilterEndsTheOutageOfAGroupThatItNoLongerNeeds() throws Exception {
    assignSubstation(SUBSTATION, 1);
    SubstationGroups groups = new SubstationGroups(fleetBundle).fetchAssignments(FETCH_TIMEOUT);
    runInGroup(() -> group.isCommitting = false);
    BlockingQueue<FleetCursor> cursors = new LinkedBlockingQueue<>();
    createFleet(fleetBundle)
        .subscribe(
            new FleetSelection(StreamId.ROLE, Set.of(0), PointFilter.ALL, false, true),
            FleetCursor.START,
            (event, cursor) -> cursors.add(cursor));
    PointFilter filter = new PointFilter(List.of(SUBSTATION), List.of());

    addResource(new FleetClient(runtime, fleetBundle, SendOptions.DEFAULT, groups))
        .subscribe(
            new FleetSelection(StreamId.ROLE, Set.of(), filter, false, true),
            takeElement(cursors),
            (event, cursor) -> {
              if (event.group() == 0) {
                events.add(event);
              }
            });

    assertThat(takeElement(events)).isEqualTo(new FleetEvent.Reachable(0));
  }

  @Test
  void filterFollowsASubstationThatIsAddedLater() throws Exception {
    SubstationGroups groups = new SubstationGroups(fleetBundle).fetchAssignments(FETCH_TIMEOUT);
    followSubstation(
        addResource(new FleetClient(runtime, fleetBundle, SendOptions.DEFAULT, groups)));
    assertThat(takeElement(events)).isEqualTo(new FleetEvent.SnapshotEnd(0));

    assignSubstation(SUBSTATION, 1);
    groups.fetchAssignments(FETCH_TIMEOUT);

    assertThat(takeElement(events)).isEqualTo(new FleetEvent.SnapshotEnd(1));
  }

  @Test
  void filterReportsASubstationOfAGroupThatTheBundleLacks() throws Exception {
    assignSubstation(SUBSTATION, 1);

    followSubstation(createFleet(createBundle(bundle.getGroup(0))));

    assertThat(takeElement(events))
        .matches(event -> event instanceof FleetEvent.Failure && event.group() == 1);
  }

  @ParameterizedTest
  @CsvSource({"4,false,true", "4,true,false", "2,false,false"})
  void filterReportsASubstationThatMayBeInACellThatTheBundleLacks(
      int groupCount, boolean isInDefaultGroup, boolean isReported) throws Exception {
    setGroupCount(groupCount);
    if (isInDefaultGroup) {
      runInGroup(() -> group.application = operation -> new Outcome(true, new byte[1]));
    }
    SubstationGroups groups = new SubstationGroups(fleetBundle).fetchAssignments(FETCH_TIMEOUT);

    Subscription subscription = followAlarms(groups, FleetCursor.START);

    if (isReported) {
      assertThat(takeElement(events))
          .matches(event -> event instanceof FleetEvent.Failure && event.group() == 2);
    }
    assertThat(events.poll(1, TimeUnit.SECONDS)).isNull();
    assertThat(waitForEvent(0)).isInstanceOf(FleetEvent.Change.class);
    assertThat(subscription.getTermination()).isNotDone();
  }

  @Test
  void filterReportsASubstationThatLeavesItsDefaultGroup() throws Exception {
    setGroupCount(4);
    AtomicInteger queryCount = new AtomicInteger();
    Outcome absence = new Outcome(false, "it is not provisioned here".getBytes(UTF_8));
    runInGroup(
        () ->
            group.application =
                operation ->
                    queryCount.incrementAndGet() == 1 ? new Outcome(true, new byte[1]) : absence);
    SubstationGroups groups = new SubstationGroups(fleetBundle).fetchAssignments(FETCH_TIMEOUT);

    followAlarms(groups, FleetCursor.START);

    assertThat(takeElement(events))
        .matches(event -> event instanceof FleetEvent.Failure && event.group() == 2);
    assertThat(queryCount).hasValue(2);
  }

  @Test
  void filterFollowsOnlyTheAssignedGroup() throws Exception {
    assignSubstation(SUBSTATION, 1);

    followSubstation(createFleet(fleetBundle));

    assertThat(takeElement(events)).isEqualTo(new FleetEvent.SnapshotEnd(1));
    assertThat(events.poll(1, TimeUnit.SECONDS)).isNull();
  }

  @Test
  void watchOfOneGroupAcceptsTheAnswerOfAnotherApplication() throws Exception {
    runInGroup(() -> group.application = operation -> new Outcome(true, "absent".getBytes(UTF_8)));

    addResource(new CommandRun("watch --substation 4000 --bundle", writeBundle(fleetBundle)))
        .waitForNotice("following group 0");
  }

  @Test
  void anotherShardAnswersWhileTheFirstIsSilent() throws IOException {
    assignSubstation(SUBSTATION, 1);
    ServerSocket silent = addResource(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
    GroupDescriptor real = bundle.getGroup(0).descriptor();
    GroupDescriptor stalled =
        new GroupDescriptor(
            0,
            Collections.nCopies(7, (InetSocketAddress) silent.getLocalSocketAddress()),
            real.wormholeKeys(),
            real.authorityKey());
    ClientBundle split =
        createBundle(new GroupAccess(group.credential, stalled), fleetBundle.getGroup(1));

    assertThat(new SubstationGroups(split).fetchAssignments(FETCH_TIMEOUT).getGroup(SUBSTATION))
        .isEqualTo(1);
  }

  @Test
  void twoReachableAddressesImproveTheGuess() {
    assignSubstation(SUBSTATION, 1);
    answeringSlotCount = 2;

    SubstationGroups groups =
        new SubstationGroups(fleetBundle).fetchAssignments(Duration.ofSeconds(4));

    assertThat(groups.getGroup(SUBSTATION)).isEqualTo(1);
    assertThat(groups.isGroupKnown(SUBSTATION)).isFalse();
  }

  @Test
  void explicitGroupOverridesAGuess() throws Exception {
    answeringSlotCount = 0;

    new CommandRun("tag list --substation 4000 --group 1 --bundle", writeBundle(fleetBundle))
        .expectExitCode(0);
  }

  @Test
  void watchOfOneGroupRefusesASubstationThatTheGroupLacks() throws Exception {
    addResource(new CommandRun("watch --substation 4000 --bundle", writeBundle(fleetBundle)))
        .waitForNotice("is not provisioned")
        .expectExitCode(2);
  }

  @Test
  void listNamesAnAddedGroupThatTheBundleLacks() throws Exception {
    new CommandRun("alarm list --timeout 40 --bundle", writeBundle(bundle))
        .expectExitCode(0)
        .waitForNotice("omits groups=[1]");
  }

  @Test
  void listNamesTheGroupsOfAnAddedCell() throws Exception {
    runInGroup(
        () ->
            group.placement =
                group
                    .placement
                    .withGroupCount(4)
                    .signVersion(group.wormhole, group.placement.version() + 1));

    SubstationGroups groups = new SubstationGroups(fleetBundle).fetchAssignments(FETCH_TIMEOUT);

    assertThat(groups.listMissingGroups()).containsExactly(2, 3);
    assertThat(groups.isAssigned(Integer.MAX_VALUE - 3)).isFalse();
  }

  @Test
  void watchNamesAnAddedGroupThatTheBundleLacks() throws Exception {
    addResource(new CommandRun("watch --groups all --bundle", writeBundle(bundle)))
        .waitForNotice("omits groups=[1]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"alarms", "groups"})
  void httpListNamesAnAddedGroupThatTheBundleLacks(String path) throws Exception {
    serviceGroups = new SubstationGroups(bundle).fetchAssignments(FETCH_TIMEOUT);

    HttpURLConnection request = createRequest(path);

    // A busy machine can make the group unreachable.
    InputStream body =
        request.getResponseCode() == 200 ? request.getInputStream() : request.getErrorStream();
    assertThat(new String(body.readAllBytes(), UTF_8)).contains("\"missing_groups\":[1]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tags", "alarms"})
  void httpFindsASubstationThatHasJustBeenAssigned(String path) throws Exception {
    serviceBundle = fleetBundle;
    serviceGroups = new SubstationGroups(fleetBundle).fetchAssignments(FETCH_TIMEOUT);
    assignSubstation(SUBSTATION, 1);
    AtomicInteger callCount = new AtomicInteger();
    runInGroup(
        () ->
            group.application =
                operation ->
                    callCount.getAndIncrement() == 0
                        ? new Outcome(false, "it is not provisioned here".getBytes(UTF_8))
                        : new Outcome(true, new Page<SubstationPoint>(List.of(), null).encode()));

    HttpURLConnection request = createRequest("substations/" + SUBSTATION + "/" + path);

    assertThat(request.getResponseCode()).isEqualTo(200);
    assertThat(serviceGroups.getGroup(SUBSTATION)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void httpRefusesAKeyedCommandOnlyAfterTheCellHasAnswered(boolean isAnswering) throws Exception {
    serviceBundle = fleetBundle;
    serviceGroups = new SubstationGroups(fleetBundle).fetchAssignments(FETCH_TIMEOUT);
    answeringSlotCount = isAnswering ? 7 : 0;

    int status = postKeyedCommand();
    while (isAnswering && status == 503) { // A busy machine can delay the cell's answer.
      status = postKeyedCommand();
    }

    assertThat(status).isEqualTo(isAnswering ? 409 : 503);
  }

  @ParameterizedTest
  @CsvSource({"true,true,200", "true,false,503", "false,false,503", "false,true,400"})
  void httpAsksTheCellIfTheBundleLacksTheDefaultGroup(
      boolean isAssigned, boolean isAnswering, int expectedStatus) throws Exception {
    serviceBundle = createBundle(fleetBundle.getGroup(1));
    serviceGroups = new SubstationGroups(serviceBundle).fetchAssignments(FETCH_TIMEOUT);
    if (isAssigned) {
      assignSubstation(SUBSTATION, 1);
    }
    answeringSlotCount = isAnswering ? 7 : 0;

    int status;
    do { // A busy machine can delay the cell's answer.
      status = createRequest("substations/" + SUBSTATION + "/tags").getResponseCode();
    } while (isAnswering && status == 503);

    assertThat(status).isEqualTo(expectedStatus);
  }

  @ParameterizedTest
  @CsvSource({"true,true,200", "true,false,503", "false,true,400"})
  void eventStreamAsksTheCellIfTheBundleLacksTheDefaultGroup(
      boolean isAssigned, boolean isAnswering, int expectedStatus) throws Exception {
    serviceBundle = createBundle(fleetBundle.getGroup(1));
    serviceGroups = new SubstationGroups(serviceBundle).fetchAssignments(FETCH_TIMEOUT);
    if (isAssigned) {
      assignSubstation(SUBSTATION, 1);
    }
    answeringSlotCount = isAnswering ? 7 : 0;

    int status;
    do { // A busy machine can delay the cell's answer.
      HttpURLConnection request = createRequest("events?substation=" + SUBSTATION);
      status = request.getResponseCode();
      request.disconnect();
    } while (isAnswering && status == 503);

    assertThat(status).isEqualTo(expectedStatus);
  }

  private int postKeyedCommand() throws IOException {
    HttpURLConnection request = createRequest("substations/" + SUBSTATION + "/commands");
    request.setRequestProperty("Idempotency-Key", "order-17");
    request.setRequestProperty("Content-Type", "application/json");
    request.setDoOutput(true);
    request.getOutputStream().write("{\"point\": 1, \"value\": \"on\"}".getBytes(UTF_8));
    return request.getResponseCode();
  }

  private void setGroupCount(int groupCount) {
    runInGroup(
        () ->
            group.placement =
                group
                    .placement
                    .withGroupCount(groupCount)
                    .signVersion(group.wormhole, group.placement.version() + 1));
  }

  private Subscription followAlarms(SubstationGroups groups, FleetCursor start) {
    PointFilter filter = new PointFilter(List.of(SUBSTATION), List.of());
    return addResource(new FleetClient(runtime, fleetBundle, SendOptions.DEFAULT, groups))
        .subscribe(
            new FleetSelection(StreamId.ROLE, Set.of(), filter, false, false),
            start,
            (event, cursor) -> {
              if (!(event instanceof FleetEvent.Unreachable
                  || event instanceof FleetEvent.Reachable)) {
                events.add(event);
              }
            });
  }

  /** Emits events until {@code expectedGroup} has given one, and returns its first. */
  private FleetEvent waitForEvent(int expectedGroup) throws InterruptedException {
    while (true) {
      runInGroup(() -> group.emitEvents(1));
      Thread.sleep(100);
      for (FleetEvent event : drainEvents()) {
        if (event.group() == expectedGroup) {
          return event;
        }
      }
    }
  }

  private List<FleetEvent> drainEvents() {
    List<FleetEvent> drained = new ArrayList<>();
    events.drainTo(drained);
    return drained;
  }

  private void followSubstation(FleetClient fleet) {
    fleet.subscribe(
        FleetSelection.SNAPSHOT_AND_CHANGES.withFilter(
            new PointFilter(List.of(SUBSTATION), List.of())),
        FleetCursor.START,
        (event, cursor) -> {
          if (event instanceof FleetEvent.SnapshotEnd || event instanceof FleetEvent.Failure) {
            events.add(event);
          }
        });
  }
}
