package io.gridcast.upgrade;

import io.gridcast.upgrade.ReplayChannel.Call;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/**
 * Applies a group's last entries with the release's executor and application, so that they have the
 * results that clients were given. It runs in the sandbox, with the release's image as its class
 * path, and reaches the state only through {@link Replay}.
 */
public final class ReplayMain {
  private static final ClassLoader RELEASE = ReplayMain.class.getClassLoader();

  private final ReplayChannel channel = new ReplayChannel(System.in, System.out);

  private ReplayMain() {}

  /** Takes the group and the index of its checkpoint. */
  public static void main(String[] arguments) throws IOException {
    ReplayMain replay = new ReplayMain();
    System.setOut(System.err); // The application's output must not reach the channel.
    replay.applyEntries(Integer.parseInt(arguments[0]), Long.parseLong(arguments[1]));
  }

  private void applyEntries(int group, long checkpointIndex) throws IOException {
    Object application =
        ServiceLoader.load(loadClass("api.StateMachine").getType()).findFirst().orElseThrow();
    ReleasedObject store =
        loadClass("replica.storage.StateStore")
            .createProxy((proxy, method, arguments) -> callStore(method.getName(), arguments));
    ReleasedObject listener =
        loadClass("replica.execution.Executor$Listener")
            .createProxy((proxy, method, arguments) -> null);
    ReleasedObject executor =
        loadClass("replica.execution.Executor")
            .createInstance(store, application, group, 1L)
            .callMethod("resumeFrom", checkpointIndex);
    for (List<byte[]> entry = requestFields(Call.NEXT_ENTRY);
        !entry.isEmpty();
        entry = requestFields(Call.NEXT_ENTRY)) {
      Object requests =
          entry.size() == 1
              ? List.of()
              : decodeValue("protocol.Batch", entry.get(1)).getField("requests");
      executor.callMethod(
          "applyEntry",
          decodeValue("wormhole.api.WormholeNotice", entry.get(0)),
          requests,
          listener);
    }
    executor.callMethod("sealCheckpoint");
    sendCall(Call.FINISH);
    channel.flushOutput();
  }

  private @Nullable Object callStore(String methodName, Object[] arguments) throws IOException {
    switch (methodName) {
      case "get" -> {
        return requestFields(Call.GET, (byte[]) arguments[0]).stream().findFirst().orElse(null);
      }
      case "scan" -> {
        byte[] maxCount = ByteBuffer.allocate(Integer.BYTES).putInt((int) arguments[2]).array();
        List<byte[]> fields =
            requestFields(Call.SCAN, (byte[]) arguments[0], (byte[]) arguments[1], maxCount);
        List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();
        for (int index = 0; index < fields.size(); index += 2) {
          rows.add(Map.entry(fields.get(index), fields.get(index + 1)));
        }
        return rows;
      }
      case "put" -> sendCall(Call.PUT, (byte[]) arguments[0], (byte[]) arguments[1]);
      case "delete" -> sendCall(Call.DELETE, (byte[]) arguments[0]);
      default -> throw new UnsupportedOperationException("method=" + methodName);
    }
    return null;
  }

  private List<byte[]> requestFields(Call call, byte[]... arguments) throws IOException {
    sendCall(call, arguments);
    return channel.readFields(Integer.MAX_VALUE);
  }

  private void sendCall(Call call, byte[]... arguments) throws IOException {
    List<byte[]> fields = new ArrayList<>(List.of(arguments));
    fields.add(0, call.name().getBytes(StandardCharsets.US_ASCII));
    channel.writeFields(fields);
  }

  private static ReleasedObject decodeValue(String className, byte[] bytes) {
    return loadClass(className)
        .callMethod("readFrom", loadClass("wormhole.api.Decoder").createInstance(bytes));
  }

  private static ReleasedObject loadClass(String relativeName) {
    return ReleasedObject.loadClass(RELEASE, relativeName);
  }
}
