package io.gridcast.wormhole.process;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.Encoder;
import io.gridcast.wormhole.api.MalformedDataException;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.log.Watermark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Keeps the watermark with the replicas' data, where a restore of the cell log leaves it. */
final class WatermarkFile {
  private static final int VERSION = 1;
  private static final long WRITE_INTERVAL_MILLIS = 200;

  private final Path file;
  private Watermark written = Watermark.NONE;

  WatermarkFile(WormholeConfig config) {
    file = config.replicasDirectory().resolve("watermark");
  }

  /** A missing or damaged file proves nothing about the cell log. */
  Watermark readWatermark() throws IOException {
    try {
      byte[] bytes = Files.readAllBytes(file);
      Decoder decoder = new Decoder(bytes);
      decoder.expectVersion("watermark", VERSION);
      Watermark watermark = Watermark.readFrom(decoder);
      return Arrays.equals(bytes, encodeFile(watermark)) ? watermark : Watermark.NONE;
    } catch (NoSuchFileException | MalformedDataException e) {
      return Watermark.NONE;
    }
  }

  void deleteFile() throws IOException {
    Files.deleteIfExists(file);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task runs until the process ends.
  void startWriting(Supplier<Watermark> source) {
    Runnable task = () -> writeWatermark(source);
    Runtime.getRuntime().addShutdownHook(new Thread(task));
    Executors.newSingleThreadScheduledExecutor(body -> EventLoop.createThread("watermark", body))
        .scheduleWithFixedDelay(task, 0, WRITE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private synchronized void writeWatermark(Supplier<Watermark> source) {
    Watermark watermark = source.get();
    try {
      if (!watermark.equals(written)) {
        Files.write(file, encodeFile(watermark), CREATE, WRITE, DSYNC);
        written = watermark;
      }
    } catch (IOException e) {
      written = Watermark.NONE; // It is retried. A full or lost disk has an alarm of its own.
    }
  }

  private static byte[] encodeFile(Watermark watermark) {
    Digest checksum = Digest.compute(watermark.encode());
    return new Encoder(64).putByte(VERSION).put(watermark).put(checksum).toBytes();
  }
}
