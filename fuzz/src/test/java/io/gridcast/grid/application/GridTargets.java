package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.fuzz.FuzzTarget;
import io.gridcast.fuzz.Samples;
import io.gridcast.fuzz.Step;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.DisconnectCause;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.OperatorUpdate;
import io.gridcast.grid.message.PointId;
import java.util.ArrayList;
import java.util.List;

/** The grid application's messages and its state machine. */
public final class GridTargets {
  private GridTargets() {}

  public static List<FuzzTarget> listTargets() {
    List<Step> steps =
        new ArrayList<>(
            List.of(
                new Step(
                    1,
                    new Command(
                            1,
                            PointId.ofNumber(7),
                            Command.Action.DIRECT_OPERATE,
                            Command.Type.SINGLE,
                            1)
                        .encode())));
    steps.add(new Step(0, new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.ACQUIRE, 2).encode()));
    List<ConnectionRecord> records =
        List.of(
            new ConnectionRecord.Heartbeat(1),
            Samples.createSample(ConnectionRecord.class),
            new ConnectionRecord.InterrogationEnd(),
            new ConnectionRecord.DataLoss(true),
            new ConnectionRecord.End(true, DisconnectCause.GATEWAY_STOPPED));
    steps.add(new Step(0, new ConnectionAppend(2, 1, 0, 0, records).encode()));
    Samples.encodeSamples(GridUpdate.class).forEach(update -> steps.add(new Step(0, update)));
    Samples.encodeSamples(OperatorUpdate.class).forEach(update -> steps.add(new Step(1, update)));
    Samples.encodeSamples(GridQuery.class).forEach(query -> steps.add(new Step(2, query)));
    return List.of(
        FuzzTarget.createCanonical("grid-update", GridUpdate.class, GridUpdate::decode),
        FuzzTarget.createCanonical("grid-query", GridQuery.class, GridQuery::decode),
        FuzzTarget.createCanonical("grid-event", GridEvent.class, GridEvent::decode),
        FuzzTarget.create("grid-apply", List.of(Step.encodeScript(steps)), GridTargets::runScript)
            .withAllocationMib(8));
  }

  /** Bit 0 of a step's operation selects a console, bit 1 a query, and the rest the delay. */
  private static void runScript(byte[] input) {
    InMemoryGroup group = new InMemoryGroup();
    for (Step step : Step.parseScript(input)) {
      ClientId sender =
          (step.operation() & 1) == 0 ? ClientId.ofSubstation(1) : ClientId.ofConsole(1);
      group.advanceTime((step.operation() >> 2) * 1_000_000L);
      try {
        if ((step.operation() & 2) == 0) {
          byte[] result = group.applyPayload(sender, step.data());
          GridUpdate.decode(step.data()).decodeResult(result);
        } else {
          byte[] result = group.answerPayload(sender, step.data());
          GridQuery.decode(step.data()).decodeResult(result);
        }
      } catch (RejectedMessageException e) {
        assertThat(e.getMessage()).isNotEmpty();
      }
    }
  }
}
