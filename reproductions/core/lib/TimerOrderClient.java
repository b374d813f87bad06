import io.gridcast.client.*;
import io.gridcast.protocol.StreamId;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;

/** Sets 1,000 timers of TimerApplication, 100 a second, and prints its broadcasts. Arguments: CONSOLE_BUNDLE MIN_DELAY_US. */
public final class TimerOrderClient {
  public static void main(String[] arguments) throws Exception {
    GroupClient client = ClientRuntime.start().connect(ClientBundle.read(Path.of(arguments[0])), 0);
    client.update("0 cancel k 0".getBytes(), SendOptions.DEFAULT.withExpiry(java.time.Duration.ofSeconds(60)).withTimeout(java.time.Duration.ofSeconds(70))).join();
    CountDownLatch firings = new CountDownLatch(1000);
    client.subscribe(StreamId.ROLE, StreamStart.NOW, event -> {
      String line = new String(event.payload());
      System.out.println(line);
      if (line.startsWith("fire")) {
        firings.countDown();
      }
    });
    Random random = new Random(1);
    for (int index = 0; index < 1000; index++) {
      long delayMicros = Long.parseLong(arguments[1]) + random.nextLong(random.nextBoolean() ? 5000 : 500_000);
      client.update((index + " set k" + index + " " + delayMicros).getBytes());
      Thread.sleep(10);
    }
    firings.await(40, TimeUnit.SECONDS);
    Runtime.getRuntime().halt(0);
  }
}
