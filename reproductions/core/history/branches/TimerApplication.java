package history;

import io.gridcast.api.*;
import java.nio.charset.StandardCharsets;

/** Broadcasts a line for each call: KIND ID KEY DUE_US NOW_US EPOCH_US IS_QUEUED. An update is "ID KIND KEY DELAY_US". */
public final class TimerApplication implements StateMachine {
  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }

  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    String[] fields = new String(message.payload(), StandardCharsets.US_ASCII).split(" ");
    long dueMicros = message.timestampMicros() + Long.parseLong(fields[3]);
    boolean isQueued = false;
    switch (fields[1]) {
      case "set" -> transaction.setTimer(encodeText(fields[2]), dueMicros);
      case "cancel" -> transaction.cancelTimer(encodeText(fields[2]));
      case "send" -> isQueued = transaction.sendEvent(message.sender(), message.payload(), Transaction.NO_EXPIRY);
      default -> {
        transaction.setTimer(encodeText(fields[2]), dueMicros);
        throw new RejectedMessageException("requested rejection");
      }
    }
    byte[] line = encodeText(String.join(" ", fields[1], fields[0], fields[2], Long.toString(dueMicros),
        Long.toString(message.timestampMicros()), Long.toString(message.epochMicros()), Boolean.toString(isQueued)));
    transaction.broadcastEvent(Role.CONSOLE, line, Transaction.NO_EXPIRY);
    return line;
  }

  /** A timer whose key starts with "p" sets itself again, 100 ms later. */
  @Override
  public void applyTimer(DueTimer timer, Transaction transaction) {
    String key = new String(timer.key(), StandardCharsets.US_ASCII);
    if (key.startsWith("p")) {
      transaction.setTimer(timer.key(), timer.timestampMicros() + 100_000);
    }
    transaction.broadcastEvent(Role.CONSOLE, encodeText(String.join(" ", "fire", "0", key, Long.toString(timer.dueMicros()),
        Long.toString(timer.timestampMicros()), Long.toString(timer.epochMicros()), "false")), Transaction.NO_EXPIRY);
  }

  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    return new byte[0];
  }
}
