package io.gridcast.worker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.zip.ZipFile;

/** How replicas run an application. It is stored in the jar, so the version's digest covers it. */
public enum ExecutionMode {
  /** Uninstrumented, on the ordering thread. Only the release's own grid jar is trusted so far. */
  DIRECT,
  /** In a worker process. The members agree on a call's effects before any is applied. */
  VERIFIED,
  /** The release's grid jar, which is direct, with a verified part for the calls that it defers. */
  EXTENDED;

  /** The directory of an {@link #EXTENDED} jar that is its worker's class path. */
  public static final String VERIFIED_PREFIX = "META-INF/gridcast/verified/";

  /** A substation's update with which the worker of an {@link #EXTENDED} jar warms up. */
  public static final String WARM_UP_ENTRY = "META-INF/gridcast/warm-up";

  /** Names the state machine of a jar, or of its verified part. */
  public static final String SERVICE_ENTRY = "META-INF/services/io.gridcast.api.StateMachine";

  /** Marks a stored jar as direct. The image builder removes it from each jar that it is given. */
  public static final String DIRECT_ENTRY = "META-INF/gridcast/direct";

  /** Returns the mode of a jar of an image. */
  public static ExecutionMode readMode(Path jar) throws IOException {
    try (ZipFile file = new ZipFile(jar.toFile())) {
      if (file.getEntry(DIRECT_ENTRY) == null) {
        return VERIFIED;
      }
      return file.getEntry(VERIFIED_PREFIX + SERVICE_ENTRY) == null ? DIRECT : EXTENDED;
    }
  }
}
