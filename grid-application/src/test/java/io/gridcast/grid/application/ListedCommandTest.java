package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.grid.extension.ExtensionManifest;
import io.gridcast.grid.extension.GridContext;
import io.gridcast.grid.extension.GridExtension;
import io.gridcast.grid.extension.GridView;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandBinding;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointLimits;
import io.gridcast.grid.message.PointListUpdate;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Pulse;
import io.gridcast.grid.message.Scaling;
import io.gridcast.grid.message.StandingClaim;
import io.gridcast.grid.message.SwitchState;
import io.gridcast.grid.message.Tag;
import io.gridcast.grid.message.TagClear;
import io.gridcast.grid.message.TagSet;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListedCommandTest extends PointListFixture {
  @Test
  void bindsACommandToItsAddressTypeAndRawValue() {
    importList(DEFINITIONS);
    Command request = createSwitching("Q0.CMD");
    Command.Receipt receipt = group.applyUpdate(CONSOLE, request).withChecksumOf(0, request);
    group.applyUpdate(CONSOLE, createSetPoint(115.23));

    GridEvent.CommandIssued issued = group.getCommand(SUBSTATION, 1);
    assertThat(issued.command())
        .extracting(Command::point, Command::type)
        .containsExactly(BREAKER_COMMAND.getPoint(), Command.Type.DOUBLE);
    assertThat(receipt.checksum()).isEqualTo(issued.computeChecksum());
    assertThat(group.getCommand(SUBSTATION, 2).command().binding())
        .isEqualTo(
            new CommandBinding("USET", "kV", IecType.C_SE_NB_1, 152, Pulse.DEFAULT, 101, 11_520.0));
  }

  @Test
  void refusesWhatTheListDoesNotAllow() {
    importList(
        List.of(
            VOLTAGE,
            BREAKER,
            SET_POINT,
            createCommand(2001, "Q0.CMD", IecType.C_DC_NA_1, 501, true),
            createCommand(2101, "TAP", IecType.C_RC_NA_1, null, false),
            new PointDefinition(2202, "Q", IecType.C_SE_NB_1)));

    assertRejected(CONSOLE, createSwitching("20001"), "not in the point list");
    assertRejected(CONSOLE, createTag("20001"), "not in the point list");
    assertRejected(
        CONSOLE, createSwitching("Q0"), "is not a command; it shows the effect of commands=[2001]");
    assertRejected(CONSOLE, createSwitching("USET"), "takes a number");
    assertRejected(CONSOLE, createSwitching("TAP"), "takes raise or lower");
    assertRejected(CONSOLE, createSetPoint(121.01), "expected at most 121 kV");
    assertRejected(CONSOLE, createSetPoint(104), "expected at least 105 kV");
    assertRejected(
        CONSOLE,
        createSetPoint(32_768).withBinding(PointId.parse("Q"), Command.Type.SET_POINT, null),
        "cannot represent value=32768");
    assertRejected(CONSOLE, createSwitching("Q0.CMD"), Command.SELECT_REQUIRED_REASON);
    group.applyUpdate(CONSOLE, createSwitching("Q0.CMD").withAction(Command.Action.SELECT));
    assertThat(
            group
                .applyUpdate(CONSOLE, createSwitching("2001").withAction(Command.Action.OPERATE))
                .commandNumber())
        .isEqualTo(2);
  }

  @Test
  void ignoresABindingThatAConsoleSupplies() {
    CommandBinding forged =
        new CommandBinding("USET", "", IecType.C_SE_NC_1, 9999, Pulse.DEFAULT, null, null);
    Command command =
        createSetPoint(110).withBinding(SET_POINT.getPoint(), Command.Type.SET_POINT, forged);
    group.applyUpdate(CONSOLE, command);
    importList(DEFINITIONS);
    group.applyUpdate(CONSOLE, command);

    assertThat(group.getCommand(SUBSTATION, 1).command().binding()).isNull();
    assertThat(group.getCommand(SUBSTATION, 2).command().binding().rawValue()).isEqualTo(100);
  }

  @Test
  void aTagOnAPositionBlocksAndStopsItsCommands() {
    importList(DEFINITIONS);
    group.applyUpdate(CONSOLE, createSwitching("2001"));

    assertThat(group.applyUpdate(CONSOLE, createTag("Q0")).refusedCount()).isEqualTo(1);

    assertRejected(CONSOLE, createSwitching("Q0.CMD"), "tagged: crew");
    assertThat(claimCommand(1).refusal()).contains("tagged: crew");
    assertThat(listTags()).map(tag -> tag.point() + " " + tag.name()).containsExactly("501 Q0");
    group.applyUpdate(CONSOLE, new TagClear(INDEX, PointId.parse("Q0"), 0, "crew", ""));
    assertThat(group.applyUpdate(CONSOLE, createSwitching("2001")).commandNumber()).isEqualTo(2);
  }

  @Test
  void aTagOnAPositionNamesAndStopsAStandingClaimsGrant() {
    importList(DEFINITIONS);
    group.applyUpdate(SUBSTATION, new StandingClaim(StandingClaim.Action.START, 7, 0, 0));
    group.applyUpdate(CONSOLE, createSwitching("2001"));
    assertThat(group.getOutbox(SUBSTATION))
        .singleElement()
        .isInstanceOf(GridEvent.CommandGranted.class);

    assertThat(group.applyUpdate(CONSOLE, createTag("501")).claimedCommandNumbers())
        .containsExactly(1L);

    assertRejected(CONSOLE, createSwitching("2001"), "tagged: crew");
    group.applyUpdate(SUBSTATION, new StandingClaim(StandingClaim.Action.END, 7, 0, 0));
    assertThat(claimCommand(1).refusal()).contains("tagged: crew");
  }

  @Test
  void theFirstListAttachesEarlierTagsAndStopsWhatTheyNowBlock() {
    group.applyUpdate(CONSOLE, createTag("Q0"));
    group.applyUpdate(CONSOLE, createSwitching("2001"));
    group.applyUpdate(CONSOLE, createSwitching("Q0.CMD"));

    importList(DEFINITIONS);

    assertThat(listTags()).map(Tag::point).containsExactly(BREAKER.getPoint());
    assertThat(List.of(claimCommand(1), claimCommand(2)))
        .allMatch(claim -> claim.refusal().contains("tagged: crew"));
    assertRejected(CONSOLE, createSwitching("2001"), "tagged: crew");
  }

  @Test
  void aTagFromBeforeTheListBlocksAndIsClearedBeforeTheSweep() {
    group.applyUpdate(CONSOLE, createTag("Q0"));
    group.applyUpdate(ADMINISTRATOR, stageList(DEFINITIONS));
    assertRejected(CONSOLE, createSwitching("2001"), "tagged: crew");
    group.applyUpdate(CONSOLE, new TagClear(INDEX, BREAKER.getPoint(), 0, "crew", ""));
    assertThat(listTags()).isEmpty();
  }

  @Test
  void anActivationInSeveralStepsChecksTheTagsThatChangeBetweenThem() {
    List<PointDefinition> definitions = new ArrayList<>();
    for (int address = 0; address < 300; address++) {
      definitions.add(new PointDefinition(address, "P" + address, IecType.M_SP_NA_1));
      group.applyUpdate(CONSOLE, createTag("" + address));
    }
    PointListUpdate.Activate activation = stageList(definitions);
    assertThat(group.applyUpdate(ADMINISTRATOR, activation).isImporting()).isTrue();
    group.applyUpdate(CONSOLE, createTag("9000"));
    assertThat(group.applyUpdate(ADMINISTRATOR, activation).isImporting()).isTrue();
    assertRejected(ADMINISTRATOR, activation, "point=9000 is tagged");
    assertThat(readList().revision()).isZero();

    group.applyUpdate(CONSOLE, new TagClear(INDEX, PointId.parse("9000"), 0, "crew", ""));
    group.applyUpdate(CONSOLE, new TagSet(INDEX, PointId.parse("0"), "second", ""));
    assertRejected(ADMINISTRATOR, stageList(definitions.subList(1, 300)), "point=0 is tagged");
  }

  @Test
  void refusesAListThatChangesTheAddressOfASelectedName() {
    Command select = createSwitching("Q0.CMD").withAction(Command.Action.SELECT);
    group.applyUpdate(CONSOLE, select);
    assertRejected(ADMINISTRATOR, stageList(DEFINITIONS), "Q0.CMD is selected by console-0");
    group.applyUpdate(CONSOLE, select.withAction(Command.Action.CANCEL));
    importList(DEFINITIONS);

    group.applyUpdate(CONSOLE, select);
    assertRejected(ADMINISTRATOR, stageList(List.of()), "Q0.CMD is selected by console-0");
    importList(List.of(BREAKER, BREAKER_COMMAND));
    assertRejected(ClientId.ofConsole(1), createSwitching("Q0.CMD"), "is selected by console-0");
  }

  @Test
  void refusesAListThatDetachesATag() {
    importList(DEFINITIONS);
    group.applyUpdate(CONSOLE, createTag("Q0"));
    PointDefinition unlinked = createCommand(2001, "Q0.CMD", IecType.C_DC_NA_1, null, false);

    assertRejected(ADMINISTRATOR, stageList(List.of()), "lacks it");
    assertRejected(
        ADMINISTRATOR,
        stageList(List.of(createSwitch(501, "Q1", IecType.M_DP_TB_1), BREAKER_COMMAND)),
        "renames it");
    assertRejected(ADMINISTRATOR, stageList(List.of(BREAKER, unlinked)), "commands=[2001]");
    assertThat(readList().definitions()).isEqualTo(DEFINITIONS);
    importList(List.of(BREAKER, BREAKER_COMMAND));
    assertRejected(CONSOLE, createSwitching("2001"), "tagged: crew");
  }

  @Test
  void aTagStopsACommandThatAnEarlierListBoundToItsPoint() {
    importList(DEFINITIONS);
    group.applyUpdate(CONSOLE, createSwitching("2001"));
    importList(List.of(BREAKER));

    assertThat(group.applyUpdate(CONSOLE, createTag("Q0")).refusedCount()).isEqualTo(1);
  }

  @Test
  void anInterlockThatUsesNamesOutlastsEachImport() {
    List<String> updates = new ArrayList<>();
    GridExtension interlock =
        new GridExtension() {
          @Override
          public void validateCommand(Command command, int console, GridView grid) {
            if (command.point().equals(PointId.parse("Q0.CMD"))
                && grid.readPoint(INDEX, PointId.parse("DC.OK")).isPresent()) {
              throw new RejectedMessageException("interlocked");
            }
          }

          @Override
          public void onPointUpdate(int substation, PointUpdate update, GridContext grid) {
            updates.add(update.point() + "=" + update.value());
          }
        };
    group.application = new ExtendedGridStateMachine(ExtensionManifest.parse(MANIFEST), interlock);
    publishValue("DC.OK", 0);
    importList(DEFINITIONS);

    assertRejected(CONSOLE, createSwitching("2001"), "interlocked");
    PointDefinition renamed = createCommand(2001, "Q0.Cmd", IecType.C_DC_NA_1, 501, false);
    assertRejected(
        ADMINISTRATOR, stageList(List.of(VOLTAGE, BREAKER, renamed)), "change the extension first");
    publishValue("101", 11_520);
    group.fireDueTimers();
    assertThat(updates).containsExactly("BB1.U=115.2");
  }

  @Test
  void roundsASetPointIntoItsRange() {
    PointLimits range = new PointLimits(PointLimits.NO_LOW, -35, 35, PointLimits.NO_HIGH, 0);
    importList(
        List.of(
            new PointDefinition(
                1,
                "USET",
                "",
                IecType.C_SE_NB_1,
                new Scaling(10, 0),
                "",
                null,
                range,
                0,
                null,
                false,
                Pulse.DEFAULT)));
    group.applyUpdate(CONSOLE, createSetPoint(35));
    group.applyUpdate(CONSOLE, createSetPoint(-35));

    assertThat(List.of(1L, 2L))
        .map(number -> group.getCommand(SUBSTATION, number).command().binding().rawValue())
        .containsExactly(3.0, -3.0);
  }

  private List<Tag> listTags() {
    return group.answerQuery(CONSOLE, new GridQuery.ListTags(PointRange.ALL)).entries();
  }

  private CommandClaim.Receipt claimCommand(long number) {
    return group.applyUpdate(SUBSTATION, new CommandClaim(group.getCommand(SUBSTATION, number)));
  }

  private static TagSet createTag(String point) {
    return new TagSet(INDEX, PointId.parse(point), "crew", "");
  }

  private static Command createSwitching(String point) {
    return new Command(
        INDEX,
        PointId.parse(point),
        Command.Action.DIRECT_OPERATE,
        Command.Type.SINGLE,
        SwitchState.ON);
  }

  private static Command createSetPoint(double value) {
    return new Command(
        INDEX, PointId.parse("USET"), Command.Action.DIRECT_OPERATE, Command.Type.SET_POINT, value);
  }
}
