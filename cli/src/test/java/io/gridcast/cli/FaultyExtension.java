package io.gridcast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.grid.extension.GridContext;
import io.gridcast.grid.extension.GridExtension;
import io.gridcast.grid.extension.GridView;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.PointUpdate;
import java.util.regex.Pattern;

/** Fails in a way that a command's point or an update's value selects. */
public final class FaultyExtension implements GridExtension {
  static final int FAULT_COUNT = 3;

  @Override
  public void validateCommand(Command command, int console, GridView grid) {
    long value = runFault(command.point().number());
    if (value != 0) {
      throw new RejectedMessageException("value=" + value);
    }
  }

  @Override
  public void onPointUpdate(int substation, PointUpdate update, GridContext grid) {
    long value = (long) update.value();
    String seen = new String(grid.readValue("seen").orElse(new byte[0]), UTF_8);
    grid.writeValue("seen", (seen + (value + runFault(value)) + ";").getBytes(UTF_8));
  }

  @Override
  public byte[] answerQuery(Message message, GridView grid) {
    return grid.readValue("seen").orElse(new byte[0]);
  }

  private static long runFault(long fault) {
    if (fault == 1) {
      return System.nanoTime();
    }
    if (fault == 2) {
      return Pattern.matches("(a|aa){1,90}\\1b", "a".repeat(90)) ? 1 : 0;
    }
    try {
      return fault == 3 ? (Long) System.class.getMethod("nanoTime").invoke(null) : 0;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
