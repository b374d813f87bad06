package io.gridcast.bench.result;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.gridcast.bench.BenchException;

/** The JSON mapping of the benchmark's files: record components become snake_case keys. */
public final class Json {
  /** The version of every file that the benchmark writes. */
  public static final int FORMAT_VERSION = 3;

  public static final ObjectMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private Json() {}

  public static void checkVersion(Object source, int version) {
    if (version != FORMAT_VERSION) {
      throw new BenchException(source + " has version=" + version + ", not " + FORMAT_VERSION);
    }
  }
}
