package io.gridcast.simulator.cluster;

import io.gridcast.wormhole.link.AgentFrame;
import io.gridcast.wormhole.link.AgentRequest;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What has happened to one host's link, or what root on that host does to it. */
public final class HostLinkFaults {
  private int outageCount;
  private boolean isFenced;
  private Function<AgentFrame, @Nullable AgentFrame> frameFilter = frame -> frame;
  private Function<AgentRequest, @Nullable AgentFrame> requestHandler = request -> null;

  /** While the count is positive, the agent does not connect. */
  public void changeOutageCount(int delta) {
    outageCount += delta;
  }

  /** Rewrites the agent's frames. A null result drops the frame. */
  public void setFrameFilter(Function<AgentFrame, @Nullable AgentFrame> filter) {
    frameFilter = filter;
  }

  /** Answers requests in the agent's place. After a null result the agent handles the request. */
  public void setRequestHandler(Function<AgentRequest, @Nullable AgentFrame> handler) {
    requestHandler = handler;
  }

  boolean isDown() {
    return outageCount > 0;
  }

  /** The wormhole's file that outlasts its restarts. */
  boolean isFenced() {
    return isFenced;
  }

  void setFenced(boolean isFenced) {
    this.isFenced = isFenced;
  }

  @Nullable AgentFrame filterFrame(AgentFrame frame) {
    return frameFilter.apply(frame);
  }

  @Nullable AgentFrame handleRequest(AgentRequest request) {
    return requestHandler.apply(request);
  }
}
