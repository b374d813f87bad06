package io.gridcast.bench.disk;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * A FUSE server whose root is one file: an image with delayed reads and syncs. A loop device on
 * that file is a slow disk, also on kernels without dm-delay. Standard input is the mounted
 * /dev/fuse, and the layouts are those of linux/fuse.h. It exits when the kernel ends the
 * connection.
 */
public final class DelayedImageMain implements Runnable {
  /** A loop device's queue depth, so that no request waits for a thread. */
  private static final int THREAD_COUNT = 128;

  private static final int MAX_TRANSFER_BYTES = 512 * 1024;
  private static final int PAGE_BYTES = 4096;
  private static final int REQUEST_HEADER_BYTES = 40;
  private static final int REPLY_HEADER_BYTES = 16;
  private static final int WRITE_HEADER_BYTES = 40;

  // Opcodes.
  private static final int FORGET = 2;
  private static final int GETATTR = 3;
  private static final int OPEN = 14;
  private static final int READ = 15;
  private static final int WRITE = 16;
  private static final int RELEASE = 18;
  private static final int FSYNC = 20;
  private static final int INIT = 26;
  private static final int INTERRUPT = 36;
  private static final int BATCH_FORGET = 42;

  /** FUSE_ASYNC_READ, FUSE_BIG_WRITES, FUSE_ASYNC_DIO and FUSE_MAX_PAGES. */
  private static final int INIT_FLAGS = 1 | 1 << 5 | 1 << 15 | 1 << 22;

  /** FOPEN_DIRECT_IO and FOPEN_PARALLEL_DIRECT_WRITES. */
  private static final int OPEN_FLAGS = 1 | 1 << 6;

  /** S_IFREG, with read and write permission for the owner. */
  private static final int FILE_MODE = 0x8180;

  private static final int EIO = 5;
  private static final int ENOSYS = 38;

  /** When the rate limit admits the next operation of any thread. */
  private static final AtomicLong NEXT_OPERATION_NANOS = new AtomicLong(System.nanoTime());

  private final OverlayImage image;
  private final long operationIntervalNanos;
  private final long readDelayNanos;
  private final long syncDelayNanos;

  /** Holds a request, and then its reply. */
  private final ByteBuffer buffer =
      ByteBuffer.allocateDirect(MAX_TRANSFER_BYTES + PAGE_BYTES).order(ByteOrder.nativeOrder());

  private DelayedImageMain(
      OverlayImage image, long readDelayNanos, long syncDelayNanos, long operationIntervalNanos) {
    this.image = image;
    this.operationIntervalNanos = operationIntervalNanos;
    this.readDelayNanos = readDelayNanos;
    this.syncDelayNanos = syncDelayNanos;
  }

  /**
   * The arguments are the base image, the overlay, and in nanoseconds the read delay, the sync
   * delay and the least interval between operations.
   */
  public static void main(String[] arguments) throws IOException {
    OverlayImage image = new OverlayImage(Path.of(arguments[0]), Path.of(arguments[1]));
    for (int index = 0; index < THREAD_COUNT; index++) {
      new Thread(
              new DelayedImageMain(
                  image,
                  Long.parseLong(arguments[2]),
                  Long.parseLong(arguments[3]),
                  Long.parseLong(arguments[4])))
          .start();
    }
  }

  @Override
  public void run() {
    // A channel admits one call at a time, so each thread has its own.
    FileChannel requests = new FileInputStream(FileDescriptor.in).getChannel();
    FileChannel replies = new FileOutputStream(FileDescriptor.in).getChannel();
    try {
      while (requests.read(buffer.clear()) > 0) {
        int opcode = buffer.getInt(4);
        if (opcode != FORGET && opcode != BATCH_FORGET && opcode != INTERRUPT) {
          int errorNumber = answerRequest(opcode);
          int length = errorNumber == 0 ? buffer.position() : REPLY_HEADER_BYTES;
          // The request's id has the same offset in both headers.
          replies.write(buffer.putInt(0, length).putInt(4, -errorNumber).position(0).limit(length));
        }
      }
    } catch (IOException disconnected) {
      Runtime.getRuntime().halt(0);
    }
  }

  /** Puts the reply's body after its header, and returns 0, or returns an error number. */
  private int answerRequest(int opcode) {
    long position = buffer.getLong(REQUEST_HEADER_BYTES + 8);
    int length = buffer.getInt(REQUEST_HEADER_BYTES + 16);
    buffer.clear().position(REPLY_HEADER_BYTES);
    if (opcode == READ || opcode == WRITE || opcode == FSYNC) {
      waitForRateLimit();
    }
    try {
      switch (opcode) {
        case INIT -> putInitReply();
        case GETATTR -> putAttributes();
        case OPEN -> buffer.putLong(0).putInt(OPEN_FLAGS).putInt(0);
        case READ -> readImage(position, length);
        case WRITE -> writeImage(position, length);
        case FSYNC -> {
          if (syncDelayNanos == 0 && operationIntervalNanos == 0) {
            return ENOSYS; // The kernel then stops asking, and a flush no longer blocks writes.
          }
          sleepNanos(syncDelayNanos);
        }
        case RELEASE -> {}
        default -> {
          return ENOSYS;
        }
      }
      return 0;
    } catch (IOException e) {
      System.err.println("cannot access the disk image: " + e);
      return EIO;
    }
  }

  private void putInitReply() {
    short maxBackgroundCount = 8 * THREAD_COUNT;
    buffer.putInt(7).putInt(31).putInt(0).putInt(INIT_FLAGS); // Version 7.31, no read-ahead.
    buffer.putShort(maxBackgroundCount).putShort(maxBackgroundCount);
    buffer.putInt(MAX_TRANSFER_BYTES).putInt(1);
    buffer.putShort((short) (MAX_TRANSFER_BYTES / PAGE_BYTES)).put(new byte[34]);
  }

  private void putAttributes() throws IOException {
    buffer.putLong(Integer.MAX_VALUE).putLong(0); // The seconds for which they are valid.
    buffer.putLong(1).putLong(image.getSize()).put(new byte[44]);
    buffer.putInt(FILE_MODE).putInt(1).put(new byte[12]).putInt(PAGE_BYTES).putInt(0);
  }

  private void readImage(long position, int length) throws IOException {
    image.read(position, buffer.limit(REPLY_HEADER_BYTES + length));
    sleepNanos(readDelayNanos);
  }

  private void writeImage(long position, int length) throws IOException {
    image.write(position, buffer.slice(REQUEST_HEADER_BYTES + WRITE_HEADER_BYTES, length));
    buffer.putInt(length).putInt(0);
  }

  /** Admits operations in the order of their arrival, without a burst. */
  private void waitForRateLimit() {
    long nowNanos = System.nanoTime();
    long endNanos =
        NEXT_OPERATION_NANOS.updateAndGet(
            nextNanos -> Math.max(nextNanos, nowNanos) + operationIntervalNanos);
    sleepNanos(endNanos - operationIntervalNanos - nowNanos);
  }

  private static void sleepNanos(long nanos) {
    long endNanos = System.nanoTime() + nanos;
    for (long remaining = nanos; remaining > 0; remaining = endNanos - System.nanoTime()) {
      LockSupport.parkNanos(remaining);
    }
  }
}
