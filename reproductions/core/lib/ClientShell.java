import io.gridcast.client.*;
import io.gridcast.grid.message.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/**
 * Reads commands from standard input. "send CLIENT MESSAGE [BASIS_MESSAGE]" submits a point update,
 * "wait MESSAGE" prints its outcome, and "sessions COUNT" opens, uses and closes that many clients.
 */
public final class ClientShell {
  public static void main(String[] arguments) throws Exception {
    ClientBundle bundle = ClientBundle.read(Path.of(arguments[0]));
    ClientRuntime runtime = ClientRuntime.start();
    Map<String, GroupClient> clients = new HashMap<>();
    Map<String, CompletableFuture<Result>> results = new HashMap<>();
    SendOptions options = SendOptions.DEFAULT.withExpiry(Duration.ofSeconds(240)).withTimeout(Duration.ofSeconds(250));
    for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
      String[] words = input.nextLine().split(" ");
      byte[] payload = new PointUpdate(PointId.ofNumber(1), results.size()).encode();
      try {
        switch (words[0]) {
          case "send" -> {
            GroupClient client = clients.computeIfAbsent(words[1], unused -> runtime.connect(bundle, 0));
            results.put(words[2], client.update(payload, words.length > 3 ? options.withBasis(results.get(words[3]).join().position()) : options));
            System.out.println("ok");
          }
          case "wait" -> System.out.println("ok " + results.get(words[1]).join().position());
          case "sessions" -> {
            for (int index = 0; index < Integer.parseInt(words[1]); index++) {
              GroupClient client = runtime.connect(bundle, 0);
              client.multicast(new byte[1], options).join();
              client.close();
            }
            System.out.println("ok");
          }
          default -> throw new IllegalArgumentException("unknown command=" + words[0]);
        }
      } catch (CompletionException e) {
        System.out.println(e.getCause().getClass().getSimpleName() + " " + e.getCause().getMessage());
      }
    }
  }
}
