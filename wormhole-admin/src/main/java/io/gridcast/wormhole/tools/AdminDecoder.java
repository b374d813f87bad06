package io.gridcast.wormhole.tools;

import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.wormhole.admin.AdminCodec;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Reads what {@link AdminCodec} writes. The caller names the type, so the bytes never choose a
 * class.
 */
public final class AdminDecoder {
  private static final int MAX_MESSAGE_BYTES = 16 << 20;
  private static final int MAX_ELEMENTS = 1 << 16;

  private AdminDecoder() {}

  public static <T> T readMessage(DataInputStream input, Class<T> type) throws IOException {
    int length = input.readInt();
    if (length < 0 || length > MAX_MESSAGE_BYTES) {
      throw new IOException(
          "admin messageLength=" + length + " is outside 0.." + MAX_MESSAGE_BYTES);
    }
    try {
      return Decoder.decode(
          input.readNBytes(length),
          decoder -> {
            decoder.expectVersion("admin protocol", AdminCodec.VERSION);
            return type.cast(readValue(decoder, type));
          });
    } catch (MalformedDataException e) {
      throw new IOException("malformed admin message: " + e.getMessage(), e);
    }
  }

  private static Object readValue(Decoder decoder, Type type) {
    if (type instanceof ParameterizedType generic) {
      Object collection = readCollection(decoder, generic.getActualTypeArguments());
      return generic.getRawType().equals(Optional.class)
          ? ((List<?>) collection).stream().findFirst()
          : collection;
    }
    Class<?> rawType = (Class<?>) type;
    if (rawType == long.class || rawType == Long.class) {
      return decoder.getLong();
    } else if (rawType == int.class || rawType == Integer.class) {
      return (int) decoder.getLong();
    } else if (rawType == boolean.class) {
      return decoder.getBoolean();
    } else if (rawType == String.class) {
      return new String(decoder.getBytes(MAX_MESSAGE_BYTES), StandardCharsets.UTF_8);
    } else if (rawType == byte[].class) {
      return decoder.getBytes(MAX_MESSAGE_BYTES);
    } else if (rawType == Duration.class) {
      return Duration.ofNanos(decoder.getLong());
    } else if (rawType.isEnum()) {
      Object[] constants = rawType.getEnumConstants();
      int code = decoder.getByte();
      if (code >= constants.length) {
        throw new MalformedDataException("unknown " + rawType.getSimpleName() + " code=" + code);
      }
      return constants[code];
    }
    return readRecord(decoder, rawType);
  }

  /** Reads a list for one type argument, and a map for two. */
  private static Object readCollection(Decoder decoder, Type[] arguments) {
    List<Object> elements = decoder.getList(MAX_ELEMENTS, input -> readValue(input, arguments[0]));
    if (arguments.length == 1) {
      return elements;
    }
    Map<Object, Object> map = new LinkedHashMap<>();
    decoder.getInt(); // The count of values equals the count of keys.
    elements.forEach(key -> map.put(key, readValue(decoder, arguments[1])));
    return map;
  }

  private static Object readRecord(Decoder decoder, Class<?> type) {
    RecordComponent[] components = AdminCodec.COMPONENTS.get(type);
    Class<?>[] types = new Class<?>[components.length];
    Object[] values = new Object[components.length];
    for (int index = 0; index < components.length; index++) {
      types[index] = components[index].getType();
      values[index] = readValue(decoder, components[index].getGenericType());
    }
    try {
      return type.getConstructor(types).newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot construct type=" + type, e);
    }
  }
}
