package io.gridcast.wormhole.admin;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.api.ImageManifest;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The admin socket's encoding: a version, a length, and a value whose record components follow each
 * other in declaration order.
 */
public final class AdminCodec {
  public static final int VERSION = 4;

  /** Looking components up takes far longer than calling them. */
  public static final ClassValue<RecordComponent[]> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected RecordComponent[] computeValue(Class<?> type) {
          return type.getRecordComponents();
        }
      };

  private AdminCodec() {}

  public static void writeMessage(DataOutputStream output, Object value) throws IOException {
    Encoder encoder = new Encoder(4096).putByte(VERSION);
    writeValue(encoder, value);
    output.write(new Encoder(4096).putBytes(encoder.toBytes()).toBytes());
  }

  /** Reads the only message that a wormhole receives. */
  public static AdminRequest readRequest(DataInputStream input) throws IOException {
    try {
      Decoder in =
          new Decoder(input.readNBytes(Decoder.checkRange("length", input.readInt(), 1024)));
      in.expectVersion("admin protocol", VERSION);
      AdminRequest.Operation operation = in.getEnum(AdminRequest.Operation.values());
      int shard = (int) in.getLong();
      int slot = (int) in.getLong();
      boolean force = in.getBoolean();
      Digest digest = Digest.readFrom(in);
      ImageManifest manifest =
          new ImageManifest(
              (int) in.getLong(), in.getList(ImageManifest.MAX_APPLICATIONS, Digest::readFrom));
      if (manifest.applications().isEmpty()) {
        throw new MalformedDataException("the manifest has no application");
      }
      return new AdminRequest(operation, shard, slot, force, new Image(digest, manifest));
    } catch (MalformedDataException e) {
      throw new IOException("malformed admin request: " + e.getMessage(), e);
    }
  }

  /** Bounds the blocking calls on {@code channel}, since Unix sockets have no read timeout. */
  public static void closeAfter(Closeable channel, Duration timeout) {
    CompletableFuture.delayedExecutor(timeout.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
        .execute(
            () -> {
              try {
                channel.close();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  private static void writeValue(Encoder encoder, Object value) {
    if (value instanceof Number number) {
      encoder.putLong(number.longValue());
    } else if (value instanceof Boolean flag) {
      encoder.putBoolean(flag);
    } else if (value instanceof String text) {
      encoder.putBytes(text.getBytes(StandardCharsets.UTF_8));
    } else if (value instanceof byte[] bytes) {
      encoder.putBytes(bytes);
    } else if (value instanceof Duration duration) {
      encoder.putLong(duration.toNanos());
    } else if (value instanceof Enum<?> constant) {
      encoder.putEnum(constant);
    } else if (value instanceof Collection<?> elements) {
      encoder.putInt(elements.size());
      elements.forEach(element -> writeValue(encoder, element));
    } else if (value instanceof Optional<?> optional) {
      writeValue(encoder, optional.stream().toList());
    } else if (value instanceof Map<?, ?> map) {
      writeValue(encoder, map.keySet());
      writeValue(encoder, map.values());
    } else {
      for (RecordComponent component : COMPONENTS.get(value.getClass())) {
        try {
          writeValue(encoder, component.getAccessor().invoke(value));
        } catch (ReflectiveOperationException e) {
          throw new IllegalStateException("cannot read component=" + component, e);
        }
      }
    }
  }
}
