package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.grid.message.Actor;
import io.gridcast.grid.message.AlarmAcknowledgement;
import io.gridcast.grid.message.AlarmShelving;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandCancellation;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Tag;
import io.gridcast.grid.message.TagClear;
import io.gridcast.grid.message.TagSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares random sequences of messages with a model of tags, commands and the alarm list. */
class ControlRoomModelTest {
  private static final int STEP_COUNT = 2000;

  private static final class ModelPoint {
    final int substation;
    final PointId id;
    final List<Tag> tags = new ArrayList<>();
    final List<ModelCommand> commands = new ArrayList<>();
    ModelCommand selection;
    boolean isActive;
    long occurrenceCount;
    long acknowledgedCount;
    long shelvedUntilMicros;

    ModelPoint(int substation, String name) {
      this.substation = substation;
      id = PointId.parse(name);
    }
  }

  private static final class ModelCommand {
    GridEvent.CommandIssued issued;
    String refusal = "";
    boolean isClaimed;
    boolean hasResult;
  }

  private final InMemoryGroup group = new InMemoryGroup();
  private final List<ModelPoint> points =
      List.of(new ModelPoint(1, "7"), new ModelPoint(1, "breaker"), new ModelPoint(2, "7"));
  private Random random;
  private int grantCount;
  private int refusalCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void groupAgreesWithModel(int seed) {
    random = new Random(seed);
    for (int step = 0; step < STEP_COUNT; step++) {
      group.advanceTime(random.nextInt(3) * 100_000L);
      ModelPoint point = pickElement(points);
      Actor actor = new Actor(random.nextInt(2), pickElement(List.of("", "Zoë")));
      switch (random.nextInt(14)) {
        case 0 -> setTag(point, actor);
        case 1, 2, 3 -> clearTag(point, actor);
        case 4, 5, 6 -> sendCommand(point, actor);
        case 7, 8, 9 -> advanceCommand(point, actor);
        case 10 -> acknowledgeAlarm(point, actor);
        case 11 -> shelveAlarm(point, actor);
        default -> publishValue(point);
      }
      compareLists();
    }
    assertThat(grantCount).isPositive();
    assertThat(refusalCount).isPositive();
  }

  private void setTag(ModelPoint point, Actor actor) {
    String reason = "crew " + random.nextInt(2);
    TagSet.Receipt receipt =
        applyUpdate(
            actor,
            new TagSet(point.substation, point.id, reason, actor.operator()),
            point.tags.size() < Quotas.MAX_TAGS_PER_POINT);
    if (receipt == null) {
      return;
    }
    List<ModelCommand> waiting = point.commands.stream().filter(this::isWaiting).toList();
    assertThat(receipt.refusedCount()).isEqualTo(waiting.size());
    assertThat(receipt.claimedCommandNumbers())
        .isEqualTo(
            point.commands.stream()
                .filter(command -> command.isClaimed && !command.hasResult)
                .map(command -> command.issued.commandNumber())
                .toList());
    waiting.forEach(command -> command.refusal = "the point is tagged: " + reason);
    point.selection = null;
    point.tags.add(
        new Tag(point.substation, point.id, receipt.tagNumber(), reason, actor, getMicros()));
  }

  private void clearTag(ModelPoint point, Actor actor) {
    String reason = "crew " + random.nextInt(2);
    long number =
        point.tags.isEmpty() || random.nextBoolean() ? 0 : pickElement(point.tags).number();
    List<Tag> matches =
        point.tags.stream()
            .filter(tag -> number == 0 ? tag.reason().equals(reason) : tag.number() == number)
            .toList();
    Tag cleared =
        applyUpdate(
            actor,
            new TagClear(point.substation, point.id, number, number == 0 ? reason : "", ""),
            matches.size() == 1);
    if (cleared != null) {
      assertThat(matches).containsExactly(cleared);
      point.tags.remove(cleared);
    }
  }

  private void sendCommand(ModelPoint point, Actor actor) {
    Command.Action action = pickElement(List.of(Command.Action.values()));
    boolean isSelected =
        point.selection != null && point.selection.issued.expiryMicros() > getMicros();
    boolean isPermitted =
        isSelected
            ? point.selection.issued.console() == actor.console()
            : action == Command.Action.SELECT || action == Command.Action.DIRECT_OPERATE;
    Command update =
        new Command(point.substation, point.id, action, Command.Type.SINGLE, 1)
            .withOperator(actor.operator());
    Command.Receipt receipt = applyUpdate(actor, update, isPermitted && point.tags.isEmpty());
    if (receipt != null) {
      ModelCommand command = new ModelCommand();
      command.issued =
          group.getCommand(ClientId.ofSubstation(point.substation), receipt.commandNumber());
      assertThat(command.issued.command().operator()).isEqualTo(actor.operator());
      point.commands.add(command);
      point.selection = action == Command.Action.SELECT ? command : null;
    }
  }

  private void advanceCommand(ModelPoint point, Actor actor) {
    if (point.commands.isEmpty()) {
      return;
    }
    ModelCommand command =
        point.commands.get(Math.max(0, point.commands.size() - 1 - random.nextInt(3)));
    ClientId substation = ClientId.ofSubstation(point.substation);
    if (random.nextInt(4) == 0) {
      if (applyUpdate(
              actor, new CommandCancellation(command.issued, actor.operator()), isWaiting(command))
          != null) {
        command.refusal = "cancelled by " + actor;
        point.selection = command.equals(point.selection) ? null : point.selection;
      }
    } else if (command.isClaimed && random.nextBoolean()) {
      group.applyUpdate(
          substation, new CommandResult(command.issued, CommandResult.Status.SUCCEEDED, ""));
      command.hasResult = true;
    } else {
      claimCommand(substation, command);
    }
  }

  private void claimCommand(ClientId substation, ModelCommand command) {
    CommandClaim.Status expected = CommandClaim.Status.EXPIRED;
    if (isWaiting(command)) {
      expected = CommandClaim.Status.GRANTED;
      command.isClaimed = true;
      grantCount++;
    } else if (command.hasResult || !command.refusal.isEmpty()) {
      expected = CommandClaim.Status.COMPLETED;
    } else if (command.isClaimed) {
      expected = CommandClaim.Status.ALREADY_CLAIMED;
    }
    CommandClaim.Receipt receipt = group.applyUpdate(substation, new CommandClaim(command.issued));
    assertThat(receipt.status()).isEqualTo(expected);
    assertThat(receipt.refusal()).isEqualTo(command.refusal);
    if (!command.refusal.isEmpty()) {
      refusalCount++;
      CommandResult failure =
          new CommandResult(
              command.issued.commandNumber(), CommandResult.Status.FAILED, command.refusal);
      assertThat(group.getOutbox(ClientId.ofConsole(command.issued.console())))
          .map(GridEvent::encode)
          .containsOnlyOnce(new GridEvent.CommandCompleted(command.issued, failure).encode());
    }
  }

  private void publishValue(ModelPoint point) {
    point.isActive = random.nextBoolean();
    boolean isAlarm = random.nextBoolean();
    point.occurrenceCount += isAlarm ? 1 : 0;
    group.applyUpdate(
        ClientId.ofSubstation(point.substation),
        new PointUpdate(point.id, point.isActive ? 1 : 0)
            .withType(PointType.SINGLE)
            .withAlarm(isAlarm));
  }

  private void acknowledgeAlarm(ModelPoint point, Actor actor) {
    long number = Math.max(1, point.occurrenceCount + 1 - random.nextInt(3));
    if (applyUpdate(
            actor,
            new AlarmAcknowledgement(point.substation, point.id, number, 0, actor.operator()),
            number <= point.occurrenceCount)
        != null) {
      point.acknowledgedCount = Math.max(point.acknowledgedCount, number);
    }
  }

  private void shelveAlarm(ModelPoint point, Actor actor) {
    int durationMillis = random.nextInt(3) * 1000;
    boolean isAccepted = durationMillis == 0 ? isShelved(point) : point.occurrenceCount > 0;
    if (applyUpdate(
            actor,
            new AlarmShelving(point.substation, point.id, durationMillis, actor.operator()),
            isAccepted)
        != null) {
      point.shelvedUntilMicros = getMicros() + durationMillis * 1000L;
    }
  }

  private void compareLists() {
    ClientId reader = ClientId.ofConsole(9);
    assertThat(group.answerQuery(reader, new GridQuery.ListTags(PointRange.ALL)).entries())
        .isEqualTo(points.stream().flatMap(point -> point.tags.stream()).toList());
    for (boolean onlyUnacknowledged : List.of(false, true)) {
      List<List<Object>> expected = new ArrayList<>();
      for (ModelPoint point : points) {
        boolean isUnacknowledged = point.acknowledgedCount < point.occurrenceCount;
        boolean isListed =
            point.occurrenceCount > 0 && (point.isActive || isUnacknowledged || isShelved(point));
        if (onlyUnacknowledged ? isUnacknowledged && !isShelved(point) : isListed) {
          expected.add(
              List.of(
                  point.substation,
                  point.id,
                  point.occurrenceCount,
                  point.isActive,
                  !isUnacknowledged,
                  isShelved(point)));
        }
      }
      assertThat(
              group
                  .answerQuery(reader, new GridQuery.ListAlarms(PointRange.ALL, onlyUnacknowledged))
                  .entries())
          .map(
              entry ->
                  List.<Object>of(
                      entry.substation(),
                      entry.point(),
                      entry.lastOccurrence().number(),
                      entry.isActive(),
                      entry.isAcknowledged(),
                      entry.isShelved()))
          .isEqualTo(expected);
    }
  }

  /** Returns null for an update that is expected to be refused. */
  private <R> R applyUpdate(Actor actor, GridUpdate<R> update, boolean isAccepted) {
    ClientId console = ClientId.ofConsole(actor.console());
    if (isAccepted) {
      return group.applyUpdate(console, update);
    }
    assertThatThrownBy(() -> group.applyUpdate(console, update), "%s", update)
        .isInstanceOf(RejectedMessageException.class);
    return null;
  }

  private boolean isWaiting(ModelCommand command) {
    return !command.isClaimed
        && command.refusal.isEmpty()
        && command.issued.expiryMicros() > getMicros();
  }

  private boolean isShelved(ModelPoint point) {
    return point.shelvedUntilMicros > getMicros();
  }

  private long getMicros() {
    return group.advanceTime(0);
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
