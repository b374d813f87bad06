package io.gridcast.host;

import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;

/** Asks the wormhole for a rebuild that discards a directory. The caller repeats a failed call. */
interface DirectoryReplacer {
  void replaceDirectory(ReplicaEndpoint endpoint) throws IOException;
}
