package io.gridcast.simulator.cluster;

import io.gridcast.base.Digest;
import io.gridcast.simulator.runtime.SimulatedDirectory;
import io.gridcast.storage.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a host's seal.pl and hash.pl do for one directory. A copy stands for a hard link. */
final class SealedFiles {
  private static final Pattern STATE_NAME = Pattern.compile("state-([0-9]+|shard)-[0-9a-f]{64}");
  private static final String MARKER_NAME = "verified";

  /** A mark belongs to the file, and survives damage by the disk. */
  private final Map<String, DiskFile> hashedFiles = new HashMap<>();

  private boolean hadSuccessor;

  /** Links the files of {@code kept}, and returns the names that the replica need not hash. */
  Set<String> prepareLaunch(ReplicaDirectory own, @Nullable ReplicaDirectory kept, int blockBytes) {
    boolean mayUseMarks = (kept == null ? own : kept).getFiles().listFiles().contains(MARKER_NAME);
    if (kept != null) {
      mayUseMarks &= !kept.getSealedFiles().hadSuccessor;
      kept.getSealedFiles().hadSuccessor = true;
      for (String name : kept.getFiles().listFiles()) {
        if (STATE_NAME.matcher(name).matches() && own.getFiles().openImmutableFile(name) == null) {
          tryLinkFile(name, kept, own, blockBytes);
        }
      }
    }
    return hashedFiles.keySet().stream()
        .filter(mayUseMarks ? name -> isHashed(name, own.getFiles()) : name -> false)
        .collect(Collectors.toSet());
  }

  /** Follows a write by a hostile replica. */
  void removeMarks() {
    hashedFiles.clear();
  }

  private boolean isHashed(String name, SimulatedDirectory files) {
    DiskFile file = hashedFiles.get(name);
    return file != null && file.equals(files.openImmutableFile(name));
  }

  private void tryLinkFile(
      String name, ReplicaDirectory kept, ReplicaDirectory own, int blockBytes) {
    try {
      DiskFile source = Objects.requireNonNull(kept.getFiles().openImmutableFile(name));
      byte[] bytes = new byte[(int) source.getSize()];
      source.read(0, bytes, 0, bytes.length);
      own.getFiles().linkFile(name, bytes);
      boolean isIntact = matchesDigestList(bytes, blockBytes);
      if (isIntact || kept.getSealedFiles().isHashed(name, kept.getFiles())) {
        hashedFiles.put(name, own.getFiles().openFile(name));
        if (!isIntact) {
          own.markDamaged();
        }
      }
    } catch (UncheckedIOException e) {
      // The successor copies or fetches it.
    }
  }

  private static boolean matchesDigestList(byte[] bytes, int blockBytes) {
    int blockCount = bytes.length / (blockBytes + Digest.BYTES);
    ByteBuffer list = ByteBuffer.wrap(bytes).position(blockCount * blockBytes);
    for (int index = 0; index < blockCount; index++) {
      Digest expected = new Digest(list.getLong(), list.getLong(), list.getLong(), list.getLong());
      if (!Digest.compute(bytes, index * blockBytes, blockBytes).equals(expected)) {
        return false;
      }
    }
    return !list.hasRemaining();
  }
}
