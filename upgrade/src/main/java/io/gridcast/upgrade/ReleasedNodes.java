package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.DiskFile;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.upgrade.tree.Node;
import io.gridcast.upgrade.tree.NodeStore;
import io.gridcast.upgrade.tree.StateFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The tree nodes in a group's state files of an earlier release. It never changes those files: the
 * nodes that a replay writes go to a scratch file.
 */
final class ReleasedNodes implements NodeStore, Closeable {
  private final Path scratchDirectory;
  private final List<Path> stateFiles;
  private final List<StateFile> openFiles = new ArrayList<>();
  private final DiskFile scratchFile;
  private final Map<Digest, Extent> scratchExtents = new HashMap<>();

  private record Extent(long position, int length) {}

  /** It replaces {@code scratchDirectory}, and {@link #close} deletes it. */
  ReleasedNodes(List<Path> stateFiles, Path scratchDirectory) throws IOException {
    this.scratchDirectory = scratchDirectory;
    this.stateFiles = stateFiles;
    FileTrees.deleteTree(scratchDirectory);
    scratchFile = FileSystemDisk.openWritable(scratchDirectory).openFile("nodes");
  }

  private Node searchFiles(Digest digest, int sourceCount) {
    Extent extent = scratchExtents.get(digest);
    if (extent != null) {
      byte[] bytes = new byte[extent.length];
      scratchFile.read(extent.position, bytes, 0, bytes.length);
      if (Digest.compute(bytes).equals(digest)) {
        return new Node(bytes);
      }
    }
    for (int index = 0; index < sourceCount; index++) {
      if (index == openFiles.size()) {
        openFiles.add(new StateFile(stateFiles.get(index)));
      }
      byte[] bytes = openFiles.get(index).findNode(digest);
      if (bytes != null) {
        return new Node(bytes);
      }
    }
    throw new DamagedStateException("no state directory holds node=" + digest);
  }

  /** Returns a view in which a missing node causes no scan beyond the first state files. */
  NodeStore limitSources(int sourceCount) {
    return new NodeStore() {
      @Override
      public Node readNode(Digest digest) {
        return searchFiles(digest, sourceCount);
      }

      @Override
      public Digest writeNode(byte[] bytes) {
        return ReleasedNodes.this.writeNode(bytes);
      }
    };
  }

  @Override
  public Node readNode(Digest digest) {
    return searchFiles(digest, stateFiles.size());
  }

  @Override
  public Digest writeNode(byte[] bytes) {
    Digest digest = Digest.compute(bytes);
    if (!scratchExtents.containsKey(digest)) {
      long position = scratchFile.getSize();
      scratchFile.write(position, bytes, 0, bytes.length);
      scratchExtents.put(digest, new Extent(position, bytes.length));
    }
    return digest;
  }

  @Override
  public void close() throws IOException {
    openFiles.forEach(StateFile::close);
    scratchFile.close();
    FileTrees.deleteTree(scratchDirectory);
  }
}
