package io.gridcast.fuzz;

import io.gridcast.protocol.Limits;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.protocol.multiplex.LinkDemultiplexer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Frames of a multiplexed link, between which a replica pauses, resumes and closes its channels.
 */
final class MultiplexScript implements LinkListener {
  private static final int FRAGMENT_FRAME_BYTES = 2 + 16 * 1024 - 64;

  private final List<Link> openLinks = new ArrayList<>();

  private MultiplexScript() {}

  static FuzzTarget createTarget() {
    byte[] seed =
        Step.encodeScript(
            List.of(
                new Step(0, new byte[] {0x7f, Limits.PROTOCOL_VERSION, 0, 0, 1}),
                new Step(0, new byte[] {0, 1, 1}),
                new Step(2, new byte[] {1}),
                new Step(1, new byte[] {0x40, 1}),
                new Step(0, new byte[] {0, 1, 2}),
                new Step(3, new byte[] {1}),
                new Step(4, new byte[] {1}),
                new Step(0, new byte[] {(byte) 0xc0, 1}),
                new Step(0, new byte[] {(byte) 0x80, 0})));
    return FuzzTarget.create(
            "multiplexed-link", List.of(seed), input -> new MultiplexScript().runScript(input))
        .withAllocationMib(8);
  }

  private void runScript(byte[] input) {
    Network network =
        new Network() {
          @Override
          public Link connect(int slot, LinkListener listener) {
            throw new AssertionError("an acceptor has dialed slot=" + slot);
          }

          @Override
          public void flush() {}
        };
    LinkDemultiplexer demultiplexer = new LinkDemultiplexer(this, network, () -> {});
    ScriptedLink link = new ScriptedLink(Samples.KEY, demultiplexer, frame -> {});
    demultiplexer.onOpen(link, 0);
    for (Step step : Step.parseScript(input)) {
      if (openLinks.isEmpty()) {
        break;
      }
      Link selected = openLinks.get(step.getArgument() % openLinks.size());
      switch (step.operation() % 5) {
        case 0 -> link.deliverFrame(step.data(), 0);
        case 1 -> link.deliverFrame(Arrays.copyOf(step.data(), FRAGMENT_FRAME_BYTES), 0);
        case 2 -> selected.setReading(false);
        case 3 -> selected.setReading(true);
        default -> {
          selected.close();
          openLinks.remove(selected);
        }
      }
      demultiplexer.serveLinks(0);
      if (link.closed != openLinks.isEmpty()) {
        throw new AssertionError(
            "closed=" + link.closed + " with channelCount=" + openLinks.size());
      }
    }
  }

  @Override
  public void onOpen(Link link, long nowNanos) {
    openLinks.add(link);
  }

  @Override
  public void onFrame(Link link, byte[] frame, long nowNanos) {
    checkOpen(link);
    if (frame.length > 0 && frame[0] == 1) {
      link.setMaxFrameBytes(Limits.MAX_REQUEST_BYTES);
    }
    link.send(frame);
  }

  @Override
  public void onClose(Link link, long nowNanos) {
    checkOpen(link);
    openLinks.remove(link);
  }

  private void checkOpen(Link link) {
    if (!openLinks.contains(link)) {
      throw new AssertionError("a closed link has had an event");
    }
  }
}
