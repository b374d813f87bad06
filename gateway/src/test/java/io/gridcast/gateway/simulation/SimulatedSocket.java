package io.gridcast.gateway.simulation;

import io.gridcast.gateway.OutstationPort;
import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.outstation.Outstation;
import io.gridcast.gateway.outstation.OutstationLink;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Deque;

/** A gateway's TCP connections to the outstation, one at a time. Reads end within frames. */
final class SimulatedSocket implements OutstationPort {
  int addressFailureCount;

  private static final int STARTDT_ACT = 0x07;
  private static final int FRAME_HEADER_BYTES = 6;

  private final Simulation simulation;
  private final SimulatedGateway gateway;
  private final Outstation outstation;
  private final Deque<ByteBuffer> framesToGateway = new ArrayDeque<>();
  private final Deque<ByteBuffer> framesToOutstation = new ArrayDeque<>();
  private OutstationLink link;
  private boolean isOutputShutDown;
  private boolean isReset;
  private boolean isGatewayEndReset;
  private boolean discardsWrites;
  private long stallEndMillis;
  private int maxNextFrameBytes = Integer.MAX_VALUE;

  SimulatedSocket(Simulation simulation, SimulatedGateway gateway) {
    this.simulation = simulation;
    this.gateway = gateway;
    this.outstation = simulation.substation.outstation;
  }

  /** Returns the outstation's end of the connection that the gateway has open, or null. */
  OutstationLink getLink() {
    return link;
  }

  /** Holds back both directions of the open connection, its close included. */
  void stallConnection(long durationMillis) {
    stallEndMillis = Math.max(stallEndMillis, simulation.clock.getMillis() + durationMillis);
  }

  /** Shortens the ASDU of the outstation's next I frame to {@code asduBytes}. */
  void truncateNextAsdu(int asduBytes) {
    maxNextFrameBytes = FRAME_HEADER_BYTES + asduBytes;
  }

  void cutConnection() {
    stallEndMillis = Long.MAX_VALUE;
  }

  /** Loses what the gateway writes on the open connection, such as its acknowledgements. */
  void discardWrites() {
    discardsWrites = true;
  }

  void resetConnection() {
    if (link != null) {
      isReset = true;
      outstation.closeLink(link, "reset");
    }
  }

  /** Resets only the gateway's end, as a firewall can. */
  void resetGatewayEnd() {
    cutConnection();
    isGatewayEndReset = true;
  }

  void deliverInput() {
    if (link == null || isStalled()) {
      return;
    }
    while (!framesToOutstation.isEmpty()) {
      outstation.receiveBytes(link, framesToOutstation.remove(), simulation.clock.getMillis());
    }
    if (isOutputShutDown && !discardsWrites) {
      outstation.closeLink(link, "end of input");
    }
  }

  void collectOutput() {
    ByteBuffer output = ByteBuffer.wrap(link == null ? new byte[0] : link.takeOutput());
    while (output.hasRemaining()) {
      int frameBytes = 2 + Byte.toUnsignedInt(output.get(output.position() + 1));
      ByteBuffer frame = output.slice(output.position(), frameBytes);
      if (isInformationFrame(frame) && frameBytes > maxNextFrameBytes) {
        frame.limit(maxNextFrameBytes).put(1, (byte) (maxNextFrameBytes - 2));
        maxNextFrameBytes = Integer.MAX_VALUE;
      }
      framesToGateway.add(frame);
      output.position(output.position() + frameBytes);
    }
  }

  @Override
  public void openConnection() throws IOException {
    if (link != null) {
      throw new IllegalStateException("the gateway opened a second connection");
    }
    if (!simulation.substation.isReachable) {
      throw new ConnectException("Connection refused");
    }
    link = outstation.acceptConnection(gateway.index, simulation.clock.getMillis());
    isOutputShutDown = false;
    isReset = false;
    isGatewayEndReset = false;
    discardsWrites = false;
    stallEndMillis = 0;
  }

  @Override
  public boolean finishConnection() {
    return !isStalled();
  }

  @Override
  public int readBytes(ByteBuffer target) throws IOException {
    if (isGatewayEndReset) {
      throw new SocketException("Connection reset");
    }
    if (isStalled()) {
      return 0;
    }
    if (framesToGateway.isEmpty() && link.isClosed()) {
      if (isReset) {
        throw new SocketException("Connection reset");
      }
      return -1;
    }
    int maxBytes = Math.min(target.remaining(), 1 + simulation.random.nextInt(300));
    int readBytes = 0;
    for (; readBytes < maxBytes && !framesToGateway.isEmpty(); readBytes++) {
      ByteBuffer frame = framesToGateway.getFirst();
      target.put(frame.get());
      if (!frame.hasRemaining() && isInformationFrame(framesToGateway.remove())) {
        simulation.alarmOracle.recordRead(link);
      }
    }
    return readBytes;
  }

  @Override
  public boolean writeFrame(ByteBuffer source, long deadlineNanos) throws IOException {
    if (isOutputShutDown) {
      throw new ClosedChannelException();
    }
    ByteBuffer frame = ByteBuffer.allocate(source.remaining()).put(source).flip();
    boolean isCommand =
        isInformationFrame(frame)
            && frame.get(6) != Asdu.TYPE_INTERROGATION
            && frame.get(6) != Asdu.TYPE_TEST_COMMAND;
    if (deadlineNanos != Long.MAX_VALUE && gateway.getNanos() - deadlineNanos >= 0) {
      return false;
    }
    if (isCommand) {
      simulation.commandOracle.recordWrite(gateway, link);
    } else if (frame.get(2) == STARTDT_ACT) {
      simulation.alarmOracle.recordLease(gateway.uplink.getAcquiredLeaseId(), link);
    }
    if (!discardsWrites) {
      framesToOutstation.add(frame);
    }
    return true;
  }

  @Override
  public void shutDownOutput() {
    isOutputShutDown = true;
  }

  @Override
  public void recordAddressFailure() {
    addressFailureCount++;
  }

  @Override
  public void closeConnection() {
    deliverInput();
    if (link != null && !isStalled() && !discardsWrites) {
      outstation.closeLink(link, "reset by the gateway");
    }
    link = null;
    framesToGateway.clear();
    framesToOutstation.clear();
  }

  private boolean isStalled() {
    return simulation.clock.getMillis() < stallEndMillis;
  }

  private static boolean isInformationFrame(ByteBuffer frame) {
    return (frame.get(2) & 1) == 0;
  }
}
