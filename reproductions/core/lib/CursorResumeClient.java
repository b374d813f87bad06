import io.gridcast.client.*;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import java.nio.file.Path;
import java.util.concurrent.*;

/** Saves the start cursor of the alarm stream, and resumes from it in 30 new runtimes. Argument: CONSOLE_BUNDLE. */
public final class CursorResumeClient {
  private static String subscribeOnce(ClientBundle bundle, StreamStart start) throws Exception {
    try (ClientRuntime runtime = ClientRuntime.start()) {
      CompletableFuture<String> outcome = new CompletableFuture<>();
      EventListener listener = new EventListener() {
        @Override public void onStart(StreamCursor cursor) { outcome.complete(cursor.toString()); }
        @Override public void onEvent(Event event) {}
      };
      runtime.connect(bundle, 0).subscribe(StreamId.ROLE, start, listener).getTermination()
          .whenComplete((unused, failure) -> outcome.complete("failed " + failure));
      return outcome.get(60, TimeUnit.SECONDS);
    }
  }

  public static void main(String[] arguments) throws Exception {
    ClientBundle bundle = ClientBundle.read(Path.of(arguments[0]));
    String cursor = subscribeOnce(bundle, StreamStart.NOW);
    System.out.println(cursor);
    for (int index = 0; index < 30; index++) {
      System.out.println(subscribeOnce(bundle, StreamStart.at(StreamCursor.parse(cursor))));
    }
  }
}
