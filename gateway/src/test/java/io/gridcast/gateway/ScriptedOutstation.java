package io.gridcast.gateway;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * An outstation on loopback that sends arbitrary ASDUs, which j60870 cannot, and sends its
 * unacknowledged events again on each connection. ASDUs are hexadecimal; the common address is 1.
 * Responses overtake the events that wait for its window.
 */
final class ScriptedOutstation implements AutoCloseable {
  static final int CONFIRMATION = 7;
  static final int NEGATIVE_CONFIRMATION = 0x47;

  static final int TERMINATION = 10;

  final List<String> commands;
  final List<String> acknowledgedEvents = new CopyOnWriteArrayList<>();
  final AtomicInteger acceptedCount = new AtomicInteger();
  final AtomicInteger discardedTestFrameCount = new AtomicInteger();
  final AtomicInteger testConfirmationCount = new AtomicInteger();
  final AtomicInteger connectionCount = new AtomicInteger();
  final AtomicInteger interrogationCount = new AtomicInteger();
  volatile List<String> interrogatedAsdus = List.of();
  volatile Supplier<List<String>> interrogationResponder = () -> interrogatedAsdus;
  volatile int refusedInterrogationCount;
  volatile int sendWindow = Integer.MAX_VALUE;
  volatile boolean buffersEvents = true;
  volatile boolean acceptsOneConnection;
  volatile boolean ignoresNewConnections;
  volatile Function<String, List<String>> responder =
      command -> List.of(replaceCause(command, CONFIRMATION));

  private final ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());

  // Guarded by this.
  private final List<String> unacknowledgedEvents = new ArrayList<>();
  private Session lastSession;
  private Session activeSession;

  ScriptedOutstation() throws IOException {
    this(new CopyOnWriteArrayList<>());
  }

  /** Outstations that share {@code commands} are one device with an event queue for each port. */
  ScriptedOutstation(List<String> commands) throws IOException {
    this.commands = commands;
    new Thread(this::acceptConnections, "scripted-outstation").start();
  }

  static String createAsdu(int typeId, int cause, int address, String content) {
    return "%02x01%02x000100%02x%02x00%s"
        .formatted(typeId, cause, address & 0xff, address >> 8, content);
  }

  /** Returns a 56-bit time tag that is {@code offsetMillis} into the year 2026. */
  static String createTimeTag(long offsetMillis) {
    ZonedDateTime time =
        Instant.parse("2026-01-01T00:00:00Z").plusMillis(offsetMillis).atZone(ZoneOffset.UTC);
    int millis = (int) (offsetMillis % 60_000);
    return "%02x%02x%02x%02x%02x011a"
        .formatted(
            millis & 0xff, millis >> 8, time.getMinute(), time.getHour(), time.getDayOfMonth());
  }

  static int decodeAddress(String asdu) {
    return Short.reverseBytes((short) HexFormat.fromHexDigits(asdu, 12, 16));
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

  synchronized void sendEvents(String... asdus) {
    unacknowledgedEvents.addAll(List.of(asdus));
    try {
      if (activeSession != null) {
        activeSession.sendPendingFrames();
        activeSession.output.flush();
      }
    } catch (IOException e) {
      // The gateway has reset the connection, and the next one gets the events.
    }
  }

  /** Sends a test frame on the newest connection, also before its data transfer. */
  synchronized void sendTestFrame() throws IOException {
    lastSession.writeFrame(0x43, 0, "");
    lastSession.output.flush();
  }

  synchronized boolean isConnected() {
    return activeSession != null;
  }

  synchronized boolean isAcknowledged() {
    return unacknowledgedEvents.isEmpty();
  }

  /** Discards what the gateway sends on the current connection from now on. */
  synchronized void discardInput() {
    activeSession.discarding = true;
  }

  /** Like {@link #discardInput}, if there is a connection. Closing the result ends it. */
  synchronized Closeable cutConnection() {
    Session session = activeSession;
    if (session == null) {
      return () -> {};
    }
    session.discarding = true;
    return session.socket;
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
        acceptConnection(server.accept());
      }
    } catch (IOException e) {
      // The server socket was closed.
    }
  }

  private synchronized void acceptConnection(Socket socket) throws IOException {
    if (acceptsOneConnection && activeSession != null) {
      socket.close();
    } else {
      lastSession = new Session(socket);
      new Thread(lastSession::readFrames, "scripted-session").start();
    }
    acceptedCount.incrementAndGet();
  }

  private final class Session {
    private final Socket socket;
    private final Deque<Integer> eventFrameNumbers = new ArrayDeque<>();
    private final OutputStream output;
    private final Deque<String> responses = new ArrayDeque<>();
    private int acknowledgedCount;
    private int sentCount;
    private int receivedCount;
    private boolean discarding = ignoresNewConnections;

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

    void sendPendingFrames() throws IOException {
      while (sentCount - acknowledgedCount < sendWindow) {
        if (!responses.isEmpty()) {
          sendAsdu(responses.remove());
        } else if (eventFrameNumbers.size() < unacknowledgedEvents.size()) {
          eventFrameNumbers.add(sentCount);
          sendAsdu(unacknowledgedEvents.get(eventFrameNumbers.size() - 1));
        } else {
          return;
        }
      }
    }

    private void handleFrame(byte[] frame) throws IOException {
      String asdu = HexFormat.of().formatHex(frame, 4, frame.length);
      if (!asdu.isEmpty() && !asdu.startsWith("64")) {
        commands.add(asdu);
      }
      if (discarding) {
        discardedTestFrameCount.addAndGet(frame[0] == 0x43 ? 1 : 0);
        return;
      }
      if (frame[0] == 0x07) {
        startDataTransfer();
      } else if (frame[0] == 0x43) {
        writeFrame(0x83, 0, "");
      } else if (frame[0] == (byte) 0x83) {
        testConfirmationCount.incrementAndGet();
      } else if (equals(activeSession)) {
        acknowledgedCount = ((frame[2] & 0xff) | (frame[3] & 0xff) << 8) >> 1;
        while (!eventFrameNumbers.isEmpty() && eventFrameNumbers.element() < acknowledgedCount) {
          eventFrameNumbers.remove();
          acknowledgedEvents.add(unacknowledgedEvents.remove(0));
        }
        if (!asdu.isEmpty()) {
          receivedCount++;
          responses.addAll(
              asdu.startsWith("64") ? answerInterrogation(asdu) : responder.apply(asdu));
        }
        sendPendingFrames();
      }
    }

    private void startDataTransfer() throws IOException {
      activeSession = this;
      connectionCount.incrementAndGet();
      writeFrame(0x0b, 0, "");
      if (!buffersEvents) {
        unacknowledgedEvents.clear();
      }
      sendPendingFrames();
    }

    private List<String> answerInterrogation(String request) {
      if (interrogationCount.incrementAndGet() <= refusedInterrogationCount) {
        return List.of(replaceCause(request, NEGATIVE_CONFIRMATION));
      }
      List<String> asdus = new ArrayList<>(interrogationResponder.get());
      asdus.add(0, replaceCause(request, CONFIRMATION));
      asdus.add(replaceCause(request, TERMINATION));
      return asdus;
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
