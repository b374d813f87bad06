import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.SwitchState;
import io.gridcast.gateway.J60870Outstation;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.openmuc.j60870.ASdu;
import org.openmuc.j60870.CauseOfTransmission;

/** A console and a j60870 outstation on one clock. The argument is the console's bundle. */
public final class CommandTimer {
  private static final int WARMUP_COUNT = 15;
  private static final int SAMPLE_COUNT = 30;

  private final BlockingQueue<CommandResult> results = new LinkedBlockingQueue<>();
  private final J60870Outstation outstation;
  private final GridClient grid;

  private CommandTimer(J60870Outstation outstation, GridClient grid) {
    this.outstation = outstation;
    this.grid = grid;
    grid.consumeOutbox(
        (event, content) -> {
          if (content instanceof GridEvent.CommandCompleted completed) {
            results.add(completed.result());
          }
        });
  }

  public static void main(String[] arguments) throws Exception {
    try (ClientRuntime runtime = ClientRuntime.start();
        J60870Outstation outstation = new J60870Outstation()) {
      System.out.println("port " + outstation.getPort());
      ASdu interrogation = outstation.takeInterrogation();
      outstation.sendResponse(interrogation, CauseOfTransmission.ACTIVATION_CON, false);
      outstation.sendResponse(interrogation, CauseOfTransmission.ACTIVATION_TERMINATION, false);
      GridClient grid = new GridClient(runtime.connect(ClientBundle.read(Path.of(arguments[0])), 0));
      CommandTimer timer = new CommandTimer(outstation, grid);
      Thread.sleep(2000);
      timer.printLatencies(Command.Action.DIRECT_OPERATE);
      timer.printLatencies(Command.Action.SELECT, Command.Action.OPERATE);
    }
  }

  /** Times from the first action's call to the last one's frame. */
  private void printLatencies(Command.Action... actions) throws Exception {
    double[] millis = new double[SAMPLE_COUNT];
    for (int index = -WARMUP_COUNT; index < SAMPLE_COUNT; index++) {
      long startNanos = System.nanoTime();
      for (Command.Action action : actions) {
        millis[Math.max(0, index)] = (executeCommand(action) - startNanos) / 1e6;
      }
      Thread.sleep(30);
    }
    Arrays.sort(millis);
    System.out.printf(
        "result %s: min %.0f, p50 %.0f, max %.0f ms%n",
        Arrays.toString(actions), millis[0], millis[SAMPLE_COUNT / 2], millis[SAMPLE_COUNT - 1]);
  }

  /** Waits for the command's result, and returns when its frame arrived. */
  private long executeCommand(Command.Action action) throws Exception {
    grid.sendCommand(
        new Command(0, PointId.ofNumber(2001), action, Command.Type.DOUBLE, SwitchState.ON));
    ASdu frame = outstation.takeCommand();
    long frameNanos = System.nanoTime();
    outstation.sendResponse(frame, CauseOfTransmission.ACTIVATION_CON, false);
    if (action != Command.Action.SELECT) {
      outstation.sendResponse(frame, CauseOfTransmission.ACTIVATION_TERMINATION, false);
    }
    CommandResult result = results.take();
    if (result.status() != CommandResult.Status.SUCCEEDED) {
      throw new IllegalStateException("action=" + action + " has result=" + result);
    }
    return frameNanos;
  }
}
