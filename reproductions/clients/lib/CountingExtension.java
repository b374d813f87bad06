import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.grid.extension.GridContext;
import io.gridcast.grid.extension.GridExtension;
import io.gridcast.grid.extension.GridView;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;

/** Refuses each command to point 2999, counts its calls, and repeats a timer every 200 ms. */
public final class CountingExtension implements GridExtension {
  private static final int VERSION = 1;

  @Override
  public void validateCommand(Command command, int console, GridView grid) {
    if (command.point().equals(PointId.ofNumber(2999))) {
      throw new RejectedMessageException("point=2999 is interlocked");
    }
  }

  @Override
  public void onPointUpdate(int substation, PointUpdate update, GridContext grid) {
    incrementCount("updates/" + substation, grid);
  }

  @Override
  public void onCommandResult(GridEvent.CommandCompleted completed, GridContext grid) {
    incrementCount("results/" + completed.issued().command().substation(), grid);
  }

  @Override
  public void onTimer(int substation, String name, GridContext grid) {
    incrementCount("timers/" + substation, grid);
    grid.setTimer(substation, name, grid.getTimeMicros() + 200_000);
  }

  @Override
  public byte[] applyUpdate(Message message, GridContext grid) {
    String[] words = new String(message.payload(), UTF_8).split(" ");
    grid.setTimer(Integer.parseInt(words[1]), "tick", grid.getTimeMicros());
    return "set".getBytes(UTF_8);
  }

  @Override
  public byte[] answerQuery(Message message, GridView grid) {
    String key = new String(message.payload(), UTF_8);
    return Long.toString(key.equals("version") ? VERSION : readCount(key, grid)).getBytes(UTF_8);
  }

  private static long readCount(String key, GridView grid) {
    return grid.readValue(key).map(value -> Long.parseLong(new String(value, UTF_8))).orElse(0L);
  }

  private static void incrementCount(String key, GridContext grid) {
    grid.writeValue(key, Long.toString(readCount(key, grid) + 1).getBytes(UTF_8));
  }
}
