package history;

import io.gridcast.client.ClientBundle;
import io.gridcast.hostile.HostileClients;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs the product's hostile client in each group, for 12 s of every 16 s. It ends when STOP_FILE
 * exists, or after 30 minutes. Arguments: FLEET_DIRECTORY GROUP_COUNT SUBSTATION_INDEX STOP_FILE
 */
public final class HostileClientMain {
  private HostileClientMain() {}

  public static void main(String[] arguments) throws Exception {
    int groupCount = Integer.parseInt(arguments[1]);
    Path stopFile = Path.of(arguments[3]);
    long frameCount = 0;
    for (int period = 0; period < 112 && !Files.exists(stopFile); period++) {
      List<HostileClients> attacks = new ArrayList<>();
      for (int group = 0; group < groupCount; group++) {
        int number = Integer.parseInt(arguments[2]) * groupCount + group;
        ClientBundle bundle = ClientBundle.read(Path.of(arguments[0], "clients/substation-" + number + ".bundle"));
        attacks.add(HostileClients.start(List.of(bundle), group, (long) period * groupCount + group));
      }
      for (int step = 0; step < 120 && !Files.exists(stopFile); step++) {
        Thread.sleep(100);
      }
      frameCount += attacks.stream().mapToLong(HostileClients::getActionCount).sum();
      attacks.forEach(HostileClients::close);
      System.out.println("frame_count=" + frameCount);
      Thread.sleep(4000);
    }
    System.exit(0);
  }
}
