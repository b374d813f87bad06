package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.Disk;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.file.NodeFile;
import io.gridcast.storage.file.NodeSlice;
import io.gridcast.storage.tree.Node;
import io.gridcast.storage.tree.NodeStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;

/**
 * The tree nodes in a group's state files of an earlier release. It never changes those files: the
 * nodes that a replay writes go to a scratch file.
 */
final class ReleasedNodes implements NodeStore, Closeable {
  private final Path scratchDirectory;
  private final List<Path> stateFiles;

  /** The scratch file is the first. */
  private final List<NodeFile> openFiles = new ArrayList<>();

  /** It replaces {@code scratchDirectory}, and {@link #close} deletes it. */
  ReleasedNodes(List<Path> stateFiles, Path scratchDirectory) throws IOException {
    this.scratchDirectory = scratchDirectory;
    this.stateFiles = stateFiles;
    FileTrees.deleteTree(scratchDirectory);
    openFiles.add(scanFile(FileSystemDisk.openWritable(Files.createDirectories(scratchDirectory))));
  }

  static NodeFile scanFile(Disk disk) {
    NodeFile file = new NodeFile(disk, StoreOptions.DEFAULT, new SecureRandom().nextLong());
    file.startScan(Runnable::run, () -> {});
    return file;
  }

  /** Returns the node's verified encoding, or throws {@link DamagedStateException}. */
  NodeSlice readSlice(Digest digest) {
    return readSlice(digest, stateFiles.size());
  }

  private NodeSlice readSlice(Digest digest, int sourceCount) {
    for (int index = 0; index <= sourceCount; index++) {
      if (index == openFiles.size()) {
        openFiles.add(
            scanFile(FileSystemDisk.openReadOnly(stateFiles.get(index - 1).resolveSibling(""))));
      }
      NodeSlice node = openFiles.get(index).tryReadNode(digest);
      if (node != null) {
        return node;
      }
    }
    throw new DamagedStateException("no state directory holds node=" + digest);
  }

  /** Returns a view in which a missing node causes no scan beyond the first state files. */
  NodeStore limitSources(int sourceCount) {
    return new NodeStore() {
      @Override
      public Node readNode(Digest digest) {
        return new Node(readSlice(digest, sourceCount).array());
      }

      @Override
      public Digest writeNode(byte[] bytes) {
        return ReleasedNodes.this.writeNode(bytes);
      }
    };
  }

  @Override
  public Node readNode(Digest digest) {
    return new Node(readSlice(digest).array());
  }

  @Override
  public Digest writeNode(byte[] bytes) {
    return openFiles.get(0).writeNode(bytes);
  }

  @Override
  public void close() throws IOException {
    openFiles.forEach(NodeFile::close);
    FileTrees.deleteTree(scratchDirectory);
  }
}
