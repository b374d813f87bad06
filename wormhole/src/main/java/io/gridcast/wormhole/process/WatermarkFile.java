package io.gridcast.wormhole.process;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.log.CellLog;
import io.gridcast.wormhole.log.StoredPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Keeps the watermark and the stored position with the replicas' data, where a restore of the cell
 * log leaves them.
 */
final class WatermarkFile {
  private static final int VERSION = 1;
  private static final int STORED_POSITION_OFFSET = 512;
  private static final long WRITE_INTERVAL_MILLIS = 200;

  private final Path file;
  private final Object deletionLock = new Object();
  private boolean isUnreadable;
  private StoredPosition written = StoredPosition.NONE;

  WatermarkFile(WormholeConfig config) {
    file = config.watermarkDirectory().resolve("watermark");
  }

  /** Passes both positions to {@code log}. An unreadable file may hide any stored position. */
  void restorePositions(CellLog log, ReadErrorMonitor monitor) {
    try {
      byte[] content = Files.readAllBytes(file);
      log.restoreWatermark(decodeRecord(content, 0), decodeRecord(content, STORED_POSITION_OFFSET));
    } catch (NoSuchFileException e) {
      // It proves nothing about the cell log.
    } catch (IOException e) {
      System.err.println("wormhole: cannot read file=" + file + ": " + e);
      isUnreadable = true;
      monitor.addBlock(file, 0);
      log.restoreWatermark(StoredPosition.NONE, StoredPosition.UNREADABLE);
    }
  }

  /** Returns when {@code stored} is durable, or its write has failed. */
  void writeStoredPosition(StoredPosition stored) {
    tryWriteRecord(STORED_POSITION_OFFSET, stored);
  }

  void deleteFile() throws IOException {
    Files.deleteIfExists(file);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task runs until the process ends.
  void startWriting(Supplier<StoredPosition> source) {
    Runnable task = () -> writeWatermark(source);
    Runtime.getRuntime().addShutdownHook(new Thread(task));
    Executors.newSingleThreadScheduledExecutor(body -> EventLoop.createThread("watermark", body))
        .scheduleWithFixedDelay(task, 0, WRITE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private synchronized void writeWatermark(Supplier<StoredPosition> source) {
    StoredPosition watermark = source.get();
    if (!watermark.equals(written)) {
      written = tryWriteRecord(0, watermark) ? watermark : StoredPosition.NONE;
    }
  }

  /** A damaged record proves nothing about the cell log. */
  private static StoredPosition decodeRecord(byte[] content, int offset) {
    try {
      Decoder decoder = new Decoder(content);
      decoder.getFixedBytes(offset);
      decoder.expectVersion("watermark", VERSION);
      StoredPosition position = StoredPosition.readFrom(decoder);
      return Digest.readFrom(decoder).equals(Digest.compute(position.encode()))
          ? position
          : StoredPosition.NONE;
    } catch (MalformedDataException e) {
      return StoredPosition.NONE;
    }
  }

  /** A later write repeats a failed one. A full or lost disk has an alarm of its own. */
  private boolean tryWriteRecord(int offset, Encodable value) {
    Digest checksum = Digest.compute(value.encode());
    byte[] bytes = new Encoder(64).putByte(VERSION).put(value).put(checksum).toBytes();
    try (FileChannel channel = openFile()) {
      FileStorage.writeDurably(channel, ByteBuffer.wrap(bytes), offset);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private FileChannel openFile() throws IOException {
    synchronized (deletionLock) {
      if (isUnreadable) {
        deleteFile(); // A write to a part of its block would fail as well.
        isUnreadable = false;
      }
    }
    return FileChannel.open(file, CREATE, WRITE);
  }
}
