package io.gridcast.grid.gateway;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * An outstation on loopback that sends arbitrary ASDUs, which j60870 cannot, and sends its
 * unacknowledged events again on each connection. ASDUs are hexadecimal; the common address is 1.
 */
final class ScriptedOutstation implements AutoCloseable {
  static final int CONFIRMATION = 7;
  static final int NEGATIVE_CONFIRMATION = 0x47;

  final List<String> commands = new CopyOnWriteArrayList<>();
  final AtomicInteger connectionCount = new AtomicInteger();
  final AtomicInteger interrogationCount = new AtomicInteger();
  volatile List<String> interrogatedAsdus = List.of();
  volatile int refusedInterrogationCount;
  volatile Function<String, List<String>> responder =
      command -> List.of(replaceCause(command, CONFIRMATION));

  private final ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());

  // Guarded by this.
  private final Deque<String> unacknowledgedEvents = new ArrayDeque<>();
  private Session activeSession;

  ScriptedOutstation() throws IOException {
    new Thread(this::acceptConnections, "scripted-outstation").start();
  }

  static String createAsdu(int typeId, int cause, int address, String content) {
    return "%02x01%02x000100%02x%02x00%s"
        .formatted(typeId, cause, address & 0xff, address >> 8, content);
  }

  static String replaceOctet(String asdu, int index, int value) {
    return asdu.substring(0, 2 * index) + "%02x".formatted(value) + asdu.substring(2 * index + 2);
  }

  static String replaceCause(String asdu, int causeOctet) {
    return replaceOctet(asdu, 2, causeOctet);
  }

  int getPort() {
    return server.getLocalPort();
  }

  synchronized void sendEvents(String... asdus) throws IOException {
    for (String asdu : asdus) {
      unacknowledgedEvents.add(asdu);
      if (activeSession != null) {
        activeSession.sendEvent(asdu);
        activeSession.output.flush();
      }
    }
  }

  synchronized boolean isAcknowledged() {
    return unacknowledgedEvents.isEmpty();
  }

  /** Discards what the gateway sends on the current connection from now on. */
  synchronized void discardInput() {
    activeSession.discarding = true;
  }

  synchronized void closeConnection() throws IOException {
    if (activeSession != null) {
      activeSession.socket.close();
      activeSession = null;
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
    closeConnection();
  }

  private void acceptConnections() {
    try {
      while (true) {
        new Thread(new Session(server.accept())::readFrames, "scripted-session").start();
      }
    } catch (IOException e) {
      // The server socket was closed.
    }
  }

  private final class Session {
    private final Socket socket;
    private final Deque<Integer> eventFrameNumbers = new ArrayDeque<>();
    private final OutputStream output;
    private int sentCount;
    private int receivedCount;
    private boolean discarding;

    Session(Socket socket) throws IOException {
      output = new BufferedOutputStream(socket.getOutputStream());
      this.socket = socket;
    }

    void readFrames() {
      try (socket) {
        socket.setTcpNoDelay(true);
        DataInputStream input = new DataInputStream(socket.getInputStream());
        while (true) {
          byte[] frame = new byte[input.readUnsignedShort() & 0xff];
          input.readFully(frame);
          synchronized (ScriptedOutstation.this) {
            handleFrame(frame);
            output.flush(); // The responses to one frame arrive together.
          }
        }
      } catch (IOException e) {
        synchronized (ScriptedOutstation.this) {
          activeSession = equals(activeSession) ? null : activeSession;
        }
      }
    }

    void sendEvent(String asdu) throws IOException {
      eventFrameNumbers.add(sentCount);
      sendAsdu(asdu);
    }

    private void handleFrame(byte[] frame) throws IOException {
      String asdu = HexFormat.of().formatHex(frame, 4, frame.length);
      if (!asdu.isEmpty() && !asdu.startsWith("64")) {
        commands.add(asdu);
      }
      if (discarding) {
        return;
      }
      if (frame[0] == 0x07) {
        startDataTransfer();
      } else if (frame[0] == 0x43) {
        writeFrame(0x83, 0, "");
      } else if (equals(activeSession)) {
        int acknowledgedCount = ((frame[2] & 0xff) | (frame[3] & 0xff) << 8) >> 1;
        while (!eventFrameNumbers.isEmpty() && eventFrameNumbers.element() < acknowledgedCount) {
          eventFrameNumbers.remove();
          unacknowledgedEvents.remove();
        }
        if (!asdu.isEmpty()) {
          receivedCount++;
          for (String response :
              asdu.startsWith("64") ? answerInterrogation(asdu) : responder.apply(asdu)) {
            sendAsdu(response);
          }
        }
      }
    }

    private void startDataTransfer() throws IOException {
      activeSession = this;
      connectionCount.incrementAndGet();
      writeFrame(0x0b, 0, "");
      for (String event : unacknowledgedEvents) {
        sendEvent(event);
      }
    }

    private List<String> answerInterrogation(String request) {
      if (interrogationCount.incrementAndGet() <= refusedInterrogationCount) {
        return List.of(replaceCause(request, NEGATIVE_CONFIRMATION));
      }
      List<String> responses = new ArrayList<>(interrogatedAsdus);
      responses.add(0, replaceCause(request, CONFIRMATION));
      responses.add(replaceCause(request, 10));
      return responses;
    }

    private void sendAsdu(String asdu) throws IOException {
      writeFrame(sentCount++ << 1, receivedCount << 1, asdu);
    }

    private void writeFrame(int firstField, int secondField, String asdu) throws IOException {
      byte[] body = HexFormat.of().parseHex(asdu);
      ByteBuffer frame = ByteBuffer.allocate(6 + body.length).order(ByteOrder.LITTLE_ENDIAN);
      frame.put((byte) 0x68).put((byte) (4 + body.length));
      frame.putShort((short) firstField).putShort((short) secondField).put(body);
      output.write(frame.array());
    }
  }
}
