package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.worker.ExecutionMode;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Implements the interfaces through which a {@link ShardReplay}'s replica reaches its environment.
 */
final class ReplayPorts {
  private final ClassLoader loader;
  private final ReleasedImage image;
  private final Map<Digest, List<ReleasedBatches.Location>> batches;
  private final Map<Path, Object> directApplications = new HashMap<>();

  ReplayPorts(
      ClassLoader loader,
      ReleasedImage image,
      Map<Digest, List<ReleasedBatches.Location>> batches) {
    this.loader = loader;
    this.image = image;
    this.batches = batches;
  }

  /** Every method of the result does nothing, and returns null, zero or false. */
  ReleasedObject createInertPort(String interfaceName) {
    return loadClass(interfaceName).createProxy(ReplayPorts::ignoreCall);
  }

  ReleasedObject createNetwork() {
    return loadClass("protocol.link.Network")
        .createProxy(
            (proxy, method, arguments) ->
                method.getName().equals("connect")
                    ? createInertPort("protocol.link.Link").value()
                    : ignoreCall(proxy, method, arguments));
  }

  /** Returns a read-only log with the batches of all hosts. */
  ReleasedObject createBatchLog() {
    return loadClass("replica.batchlog.BatchLog")
        .createProxy(
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "contains" -> batches.containsKey(toDigest(arguments[0]));
                  case "read" -> ReleasedBatches.findBatch(batches, toDigest(arguments[0]));
                  default -> ignoreCall(proxy, method, arguments);
                });
  }

  /**
   * Returns a read-only disk with the files of {@code directories}, for a group that is adopted.
   */
  ReleasedObject createSourceDisk(List<Path> directories) {
    return loadClass("storage.Disk")
        .createProxy(
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "listFiles" ->
                      directories.stream()
                          .flatMap(
                              directory ->
                                  ((List<?>) openDisk(directory).callMethod("listFiles").value())
                                      .stream())
                          .distinct()
                          .sorted()
                          .toList();
                  case "openFile", "openImmutableFile" ->
                      forwardCall(
                          openDisk(selectDirectory(directories, (String) arguments[0])),
                          method,
                          arguments);
                  default -> ignoreCall(proxy, method, arguments);
                });
  }

  /** Only commit 165f9e50 asks for the rules and the digest. */
  ReleasedObject createApplications() {
    return loadClass("replica.execution.Applications")
        .createProxy(
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "findDirectApplication" -> findDirectApplication(getJar(arguments[1]));
                  case "isExtended" -> isExtended(arguments[0]);
                  case "getRules" -> readRules(arguments[0]).value();
                  case "getGridDigest" -> identifyGrid(arguments[0]).value();
                  case "startWorker" -> createInertPort("replica.execution.Worker").value();
                  default -> ignoreCall(proxy, method, arguments);
                });
  }

  ReleasedObject createDigest(Digest digest) {
    return loadClass("base.Digest").decodeValue(digest.encode());
  }

  static @Nullable Object forwardCall(
      ReleasedObject target, Method method, Object @Nullable [] arguments) throws Throwable {
    try {
      return method.invoke(target.value(), arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }

  private @Nullable Object findDirectApplication(Path jar) throws IOException {
    return ExecutionMode.readMode(jar) == ExecutionMode.VERIFIED
        ? null
        : directApplications.computeIfAbsent(
            jar, key -> loadClass("worker.ApplicationLoader").callMethod("load", jar).value());
  }

  private boolean isExtended(Object version) throws IOException {
    return ExecutionMode.readMode(getJar(version)) == ExecutionMode.EXTENDED;
  }

  private ReleasedObject readRules(Object version) {
    return loadClass("worker.VersionRules").callMethod("readRules", getJar(version), version);
  }

  @SuppressWarnings("NullAway") // The release's method takes null without an extension.
  private ReleasedObject identifyGrid(Object version) throws IOException {
    ReleasedObject rules = readRules(version);
    return loadClass("protocol.transfer.StateSummary")
        .callMethod(
            "identifyGrid",
            rules.callMethod("isRevised"),
            isExtended(version) ? rules.getField("codeVersion") : null);
  }

  private Path getJar(Object version) {
    return image.getApplicationJar(toDigest(version));
  }

  private ReleasedObject openDisk(Path directory) {
    return loadClass("storage.FileSystemDisk").callMethod("openReadOnly", directory);
  }

  private static Path selectDirectory(List<Path> directories, String fileName) {
    return directories.stream()
        .filter(
            directory ->
                Files.isRegularFile(directory.resolve(fileName), LinkOption.NOFOLLOW_LINKS))
        .findFirst()
        .orElse(Path.of("/nonexistent"));
  }

  private static @Nullable Object ignoreCall(Object proxy, Method method, Object[] arguments) {
    Class<?> type = method.getReturnType();
    if (method.getName().equals("equals")) {
      return proxy == arguments[0];
    }
    return type.isPrimitive() && type != void.class
        ? Array.get(Array.newInstance(type, 1), 0)
        : null;
  }

  private static Digest toDigest(Object digest) {
    return Digest.parseHex(digest.toString());
  }

  private ReleasedObject loadClass(String relativeName) {
    return ReleasedObject.loadClass(loader, relativeName);
  }
}
