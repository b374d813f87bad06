package io.gridcast.simulator.runtime;

import io.gridcast.protocol.Limits;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;

/** A listener that accepts frames of any legal size, and ignores the end of a link. */
public interface FrameSink extends LinkListener {
  FrameSink DISCARD = (link, frame, nowNanos) -> {};

  @Override
  default void onOpen(Link link, long nowNanos) {
    link.setMaxFrameBytes(Limits.MAX_FRAME_BYTES);
  }

  @Override
  default void onClose(Link link, long nowNanos) {}
}
