package io.gridcast.upgrade;

import static io.gridcast.upgrade.tree.StateFile.RECORD_MAGIC;
import static io.gridcast.upgrade.tree.StateFile.SECTOR_BYTES;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.upgrade.tree.NodeRef;
import io.gridcast.upgrade.tree.NodeStore;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Compares a replay with the checkpoints that replicas wrote, but that no cell log names. A state
 * file lists no roots. But a tree's first row holds the digest of the applied entries, and so dates
 * every node on the path to it.
 */
final class UncommittedCheckpoints {
  private static final byte[] METADATA_KEY = {0};

  // Offsets in a record.
  private static final int DIGEST_OFFSET = 16;
  private static final int FIRST_KEY_LENGTH_OFFSET = 54;

  private final NodeStore nodes;

  /** The length of the metadata up to the end of that digest. */
  private final int positionBytes;

  /** The stored nodes whose first key is {@link #METADATA_KEY}. */
  private final Set<Digest> leftmostNodes = new HashSet<>();

  UncommittedCheckpoints(Release release, NodeStore nodes, List<Path> stateFiles)
      throws IOException {
    this.nodes = nodes;
    positionBytes = 1 + (release == Release.V0_1_0 ? 1 : 2) * Long.BYTES + Digest.BYTES;
    for (Path file : stateFiles) {
      scanFile(file);
    }
  }

  /** Returns whether a replica computed another state than {@code root} from the same entries. */
  boolean contradictsRoot(Digest root) {
    Set<Digest> otherNodes = new HashSet<>(leftmostNodes);
    for (List<NodeRef> level = List.of(nodes.readNode(root).createRef(root));
        !level.isEmpty();
        level = nodes.readNode(level.get(0).digest()).getChildren()) {
      otherNodes.remove(level.get(0).digest());
    }
    byte[] position = readPosition(root);
    return otherNodes.stream().anyMatch(node -> Arrays.equals(readPosition(node), position));
  }

  /**
   * Returns an empty array if the path to the metadata is overwritten, or if a replica forged it.
   */
  private byte[] readPosition(Digest node) {
    try {
      byte[] metadata = new ReleasedState(nodes, node).get(METADATA_KEY);
      return metadata == null ? new byte[0] : Arrays.copyOf(metadata, positionBytes);
    } catch (DamagedStateException | MalformedDataException e) {
      return new byte[0];
    }
  }

  private void scanFile(Path file) throws IOException {
    byte[] sector = new byte[SECTOR_BYTES];
    ByteBuffer fields = ByteBuffer.wrap(sector);
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file), 1 << 20)) {
      while (input.readNBytes(sector, 0, SECTOR_BYTES) == SECTOR_BYTES) {
        if (fields.getInt(0) == RECORD_MAGIC
            && fields.getInt(FIRST_KEY_LENGTH_OFFSET) == METADATA_KEY.length
            && fields.get(FIRST_KEY_LENGTH_OFFSET + Integer.BYTES) == METADATA_KEY[0]) {
          leftmostNodes.add(
              Digest.readFrom(
                  new Decoder(Arrays.copyOfRange(sector, DIGEST_OFFSET, SECTOR_BYTES))));
        }
      }
    }
  }
}
