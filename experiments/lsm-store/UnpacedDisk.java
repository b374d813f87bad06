import io.gridcast.storage.Disk;
import io.gridcast.storage.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;

/** Omits compaction's pauses, but not its syncs, so that a day's writes take a minute. */
record UnpacedDisk(Disk disk) implements Disk {
  public List<String> listFiles() {
    return disk.listFiles();
  }

  public DiskFile openFile(String name) {
    return new UnpacedFile(disk.openFile(name));
  }

  public DiskFile openImmutableFile(String name) {
    return disk.openImmutableFile(name);
  }

  public void renameFile(String name, String newName) {
    disk.renameFile(name, newName);
  }

  public void deleteFile(String name) {
    disk.deleteFile(name);
  }

  public void syncDirectory() {
    disk.syncDirectory();
  }

  private record UnpacedFile(DiskFile file) implements DiskFile {
    public long getSize() {
      return file.getSize();
    }

    public int read(long position, byte[] target, int offset, int length) {
      return file.read(position, target, offset, length);
    }

    public void readForRecovery(long position, ByteBuffer target) {
      file.readForRecovery(position, target);
    }

    public void write(long position, byte[] source, int offset, int length) {
      file.write(position, source, offset, length);
    }

    public boolean writeDirect(long position, List<ByteBuffer> pieces) {
      return file.writeDirect(position, pieces);
    }

    public void truncate(long size) {
      file.truncate(size);
    }

    public void sync() {
      file.sync();
    }

    public void close() {
      file.close();
    }
  }
}
