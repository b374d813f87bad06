package io.gridcast.storage.transfer;

import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.View;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An administrator's link to the transfer port of one slot's member. It redials until closed. */
abstract class MemberLink implements LinkListener {
  private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Network network;
  private final int slot;
  private final byte hello;
  private final int maxFrameBytes;
  private Member member = Member.NONE;
  private @Nullable Link link;
  private long dialNanos = Long.MIN_VALUE;

  MemberLink(Network network, int slot, byte hello, int maxFrameBytes) {
    this.network = network;
    this.slot = slot;
    this.hello = hello;
    this.maxFrameBytes = maxFrameBytes;
  }

  /** Takes a frame of the member, or throws {@link MalformedDataException}. */
  abstract void handleFrame(byte[] frame);

  /** Forgets what the last link has carried. */
  abstract void clearState();

  final void updateView(View view) {
    if (!view.slots().get(slot).equals(member)) {
      member = view.slots().get(slot);
      closeLink();
    }
  }

  final @Nullable Link findLink() {
    return link;
  }

  void poll(long nowNanos) {
    if (link == null && member.state() == Member.State.MEMBER && nowNanos >= dialNanos) {
      dialNanos = nowNanos + REDIAL_NANOS;
      link = network.connect(Member.getAddressIndex(slot, member.endpoint()), this);
    }
  }

  final void closeLink() {
    if (link != null) {
      link.close();
    }
    link = null;
    clearState();
  }

  @Override
  public final void onOpen(Link opened, long nowNanos) {
    if (member.hasKey(opened.getRemoteKey())) {
      opened.setMaxFrameBytes(maxFrameBytes);
      opened.send(new byte[] {hello});
    } else {
      closeLink();
    }
  }

  @Override
  public final void onFrame(Link sender, byte[] frame, long nowNanos) {
    try {
      handleFrame(frame);
    } catch (MalformedDataException e) {
      closeLink();
    }
  }

  @Override
  public final void onClose(Link closed, long nowNanos) {
    closeLink();
  }
}
