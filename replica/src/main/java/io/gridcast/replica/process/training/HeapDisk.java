package io.gridcast.replica.process.training;

import io.gridcast.storage.Disk;
import io.gridcast.storage.DiskFile;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The files of a {@link SyntheticShard}'s replica. Only one thread may use them. */
final class HeapDisk implements Disk {
  private final Map<String, HeapFile> files = new TreeMap<>();

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public DiskFile openFile(String name) {
    return files.computeIfAbsent(name, unused -> new HeapFile());
  }

  @Override
  public @Nullable DiskFile openImmutableFile(String name) {
    return files.get(name);
  }

  @Override
  public void renameFile(String name, String newName) {
    files.put(newName, Objects.requireNonNull(files.remove(name), name));
  }

  @Override
  public void deleteFile(String name) {
    files.remove(name);
  }

  @Override
  public void syncDirectory() {}

  private static final class HeapFile implements DiskFile {
    private byte[] bytes = new byte[0];

    @Override
    public long getSize() {
      return bytes.length;
    }

    @Override
    public int read(long position, byte[] target, int offset, int length) {
      int start = (int) Math.min(position, bytes.length);
      int byteCount = Math.min(length, bytes.length - start);
      System.arraycopy(bytes, start, target, offset, byteCount);
      return byteCount;
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) {
      if (position + length > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.toIntExact(position + length));
      }
      System.arraycopy(source, offset, bytes, (int) position, length);
    }

    @Override
    public void truncate(long size) {
      bytes = Arrays.copyOf(bytes, (int) Math.min(size, bytes.length));
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }
}
