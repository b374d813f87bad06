package io.gridcast.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Asks the kernel whether a range of a file is in the page cache (mincore). The mappings are never
 * read, so they use no memory, and truncating the file cannot make them fault.
 */
final class PageCacheProbe {
  private static final int WINDOW_BYTES = 16 << 20;

  private final Path path;
  private final Map<Long, MappedByteBuffer> windows = new ConcurrentHashMap<>();

  PageCacheProbe(Path path) {
    this.path = path;
  }

  /** Looks only at the window in which the range starts. Returns false if it cannot tell. */
  boolean isCached(long position, int length) {
    int offset = (int) (position % WINDOW_BYTES);
    int probedBytes = Math.min(length, WINDOW_BYTES - offset);
    MappedByteBuffer window = mapWindow(position - offset, offset + probedBytes);
    return window != null && window.slice(offset, probedBytes).isLoaded();
  }

  /** The file's last window is incomplete, so it is mapped again after the file has grown. */
  private @Nullable MappedByteBuffer mapWindow(long position, int minBytes) {
    MappedByteBuffer window = windows.get(position);
    if (window == null || window.capacity() < minBytes) {
      // Read-only, because mapping through a writable channel may change the file's size.
      try (FileChannel channel = FileChannel.open(path, READ, NOFOLLOW_LINKS)) {
        long windowBytes = Math.min(WINDOW_BYTES, channel.size() - position);
        if (windowBytes < minBytes) {
          return null;
        }
        window = channel.map(FileChannel.MapMode.READ_ONLY, position, windowBytes);
      } catch (IOException e) {
        return null;
      }
      windows.put(position, window);
    }
    return window;
  }
}
