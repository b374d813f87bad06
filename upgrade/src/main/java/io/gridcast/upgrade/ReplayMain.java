package io.gridcast.upgrade;

import io.gridcast.upgrade.ReplayChannel.Call;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Applies a group's last entries with the release's executor and application, so that they have the
 * results that clients were given. It runs in the sandbox, with the release's image as its class
 * path, and reaches the state only through {@link Replay}.
 */
public final class ReplayMain {
  private static final ClassLoader RELEASE = ReplayMain.class.getClassLoader();

  private static final long CHECKPOINT_INTERVAL_MICROS = 10_000_000;

  private final ReplayChannel channel = new ReplayChannel(System.in, System.out);
  private final Release release;
  private final Path imageDirectory;
  private final Map<Object, Object> loadedApplications = new HashMap<>();

  private ReplayMain(Release release, Path imageDirectory) {
    this.release = release;
    this.imageDirectory = imageDirectory;
  }

  /**
   * Takes the release, the group, the index of its checkpoint, the image's directory, the
   * application version at that checkpoint, and whether this host can load the native provider.
   */
  public static void main(String[] arguments) throws ExecutionException, InterruptedException {
    ReplayMain replay = new ReplayMain(Release.valueOf(arguments[0]), Path.of(arguments[3]));
    System.setOut(System.err); // The application's output must not reach the channel.
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              installProvider(Boolean.parseBoolean(arguments[5]));
              replay.applyEntries(
                  Integer.parseInt(arguments[1]), Long.parseLong(arguments[2]), arguments[4]);
              return true;
            });
    Thread thread = new Thread(null, task, "ordering", replay.release.stackBytes);
    thread.setDaemon(true); // The application's threads inherit this, and so cannot delay the exit.
    thread.start();
    task.get();
  }

  /** Without a replica's provider, an application would reject updates that were confirmed. */
  private static void installProvider(boolean isRequired) throws IOException {
    ReleasedObject provider = loadClass("protocol.crypto.CryptoProvider").callMethod("install");
    if (provider.callMethod("getLoadingError").value() instanceof Throwable error) {
      if (isRequired) {
        throw new IOException("the replay cannot load the replicas' security provider", error);
      }
      System.err.println("warning: the replay uses the JDK's security providers: " + error);
    }
  }

  private void applyEntries(int group, long checkpointIndex, String version) throws IOException {
    ReleasedObject application = createApplication(version);
    ReleasedObject store =
        loadClass("replica.storage.StateStore")
            .createProxy((proxy, method, arguments) -> callStore(method.getName(), arguments));
    ReleasedObject listener =
        loadClass("replica.execution.Executor$Listener")
            .createProxy((proxy, method, arguments) -> null);
    ReleasedObject executor =
        loadClass("replica.execution.Executor")
            .createInstance(store, application, group, CHECKPOINT_INTERVAL_MICROS)
            .callMethod("resumeFrom", checkpointIndex);
    for (List<byte[]> fields = requestFields(Call.NEXT_ENTRY);
        !fields.isEmpty();
        fields = requestFields(Call.NEXT_ENTRY)) {
      ReleasedObject entry = loadClass("wormhole.api.WormholeNotice").decodeValue(fields.get(0));
      Object requests =
          fields.size() == 1 ? List.of() : decodeBatch(entry, fields.get(1)).getField("requests");
      executor.callMethod("applyEntry", entry, requests, listener);
      boolean isActivation = entry.getType().getSimpleName().equals("ApplicationActivated");
      if (isActivation) {
        application.callMethod("activateVersion", entry.getField("version"));
      }
      // A checkpoint drops the requests that were committed early, and so decides results.
      if (isActivation || executor.callPredicate("isCheckpointDue")) {
        executor.callMethod("sealCheckpoint");
        sendCall(Call.CHECKPOINT);
      }
    }
    executor.callMethod("sealCheckpoint");
    sendCall(Call.FINISH);
    channel.flushOutput();
  }

  private ReleasedObject createApplication(String version) throws IOException {
    if (release == Release.V0_1_0) {
      // As in a replica, the jar is not visible to the context class loader.
      URL jar = imageDirectory.resolve(ReleasedImage.APPLICATION_JAR).toUri().toURL();
      ClassLoader loader = new URLClassLoader(new URL[] {jar}, RELEASE);
      return new ReleasedObject(
          ServiceLoader.load(loadClass("api.StateMachine").getType(), loader)
              .findFirst()
              .orElseThrow());
    }
    ReleasedObject applications =
        loadClass("replica.execution.Applications")
            .createProxy(
                (proxy, method, arguments) ->
                    loadedApplications.computeIfAbsent(arguments[0], this::loadApplication));
    return loadClass("replica.execution.ActiveApplication")
        .createInstance(applications)
        .callMethod(
            "activateVersion", loadClass("wormhole.api.Digest").callMethod("parseHex", version));
  }

  private Object loadApplication(Object version) {
    ReleasedObject jar =
        loadClass("wormhole.api.ImageManifest")
            .callMethod("getApplicationJar", imageDirectory, version);
    return loadClass("replica.process.ApplicationLoader").callMethod("load", jar).value();
  }

  private ReleasedObject decodeBatch(ReleasedObject entry, byte[] bytes) {
    ReleasedObject batchClass = loadClass("protocol.Batch");
    return release == Release.V0_1_0
        ? batchClass.decodeValue(bytes)
        : batchClass.callMethod("decode", bytes, entry.getField("digest"));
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
      case "getMemtableBytes" -> {
        return ByteBuffer.wrap(requestFields(Call.MEMTABLE_BYTES).get(0)).getLong();
      }
      case "getDeviceReadCount", "getSkippedKeyCount" -> {
        return 0L; // They decide no result.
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

  private static ReleasedObject loadClass(String relativeName) {
    return ReleasedObject.loadClass(RELEASE, relativeName);
  }
}
