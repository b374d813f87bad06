package io.gridcast.worker.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.worker.budget.CallBudget;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputStream;
import java.io.ObjectStreamClass;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each row is what a release serialized for {@code new Random()} after {@code setSeed(7)}. */
class SerializedRandomTest {
  @TempDir Path directory;

  /** Reads a row as an application does, and through a subclass as libraries do. */
  public static final class RowReader extends ObjectInputStream {
    private RowReader(byte[] row) throws IOException {
      super(new ByteArrayInputStream(row));
    }

    public static List<Object> readRow(byte[] row) throws Exception {
      return List.of(
          new ObjectInputStream(new ByteArrayInputStream(row)).readObject(),
          new RowReader(row).readObject());
    }

    @Override
    protected ObjectStreamClass readClassDescriptor() throws IOException, ClassNotFoundException {
      return Objects.requireNonNull(super.readClassDescriptor());
    }
  }

  @Test
  void readsTheRowOfRelease030() throws Exception {
    assertReadsRow(
        "rO0ABXNyAClpby5ncmlkY2FzdC5yZXBsaWNhLmJ1ZGdldC5VbnNlZWRlZFJhbmRvbWvCDYJOm7UqAgAB"
            + "WgAIaXNTZWVkZWR4cgAQamF2YS51dGlsLlJhbmRvbTYyljRL8ApTAwADWgAUaGF2ZU5leHROZXh0R2F1"
            + "c3NpYW5EABBuZXh0TmV4dEdhdXNzaWFuSgAEc2VlZHhwAAAAAAAAAAAAAAAABd7s5mp4AQ==");
  }

  @Test
  void readsTheRowOfRelease020() throws Exception {
    assertReadsRow(
        "rO0ABXNyAClpby5ncmlkY2FzdC5yZXBsaWNhLmJ1ZGdldC5VbnNlZWRlZFJhbmRvbQHEMwG3b7j0AgAB"
            + "WgAIaXNTZWVkZWR4cgAQamF2YS51dGlsLlJhbmRvbTYyljRL8ApTAwADWgAUaGF2ZU5leHROZXh0R2F1"
            + "c3NpYW5EABBuZXh0TmV4dEdhdXNzaWFuSgAEc2VlZHhwAAAAAAAAAAAAAAAABd7s5mp4AQ==");
  }

  private void assertReadsRow(String base64) throws Exception {
    String entry = RowReader.class.getName().replace('.', '/') + ".class";
    Path source = directory.resolve("source.jar");
    Path target = directory.resolve("instrumented.jar");
    try (InputStream input = ClassLoader.getSystemResourceAsStream(entry)) {
      Jars.writeEntries(Map.of(entry, input.readAllBytes()), source);
    }
    JarInstrumenter.instrumentJar(source, target);
    Class<?> reader =
        MethodHandles.lookup()
            .defineHiddenClass(Jars.readEntries(target).get(entry), true)
            .lookupClass();
    CallBudget.INSTANCE.startInitializer();

    Object generators =
        reader
            .getMethod("readRow", byte[].class)
            .invoke(null, (Object) Base64.getDecoder().decode(base64));

    assertThat((List<?>) generators)
        .map(random -> ((Random) random).nextLong())
        .containsExactly(new Random(7).nextLong(), new Random(7).nextLong());
  }
}
