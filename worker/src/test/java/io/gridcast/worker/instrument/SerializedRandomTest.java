package io.gridcast.worker.instrument;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.gridcast.testing.ExpectedFailure;
import io.gridcast.worker.budget.CallBudget;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import javax.crypto.NullCipher;
import javax.crypto.SealedObject;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each row is what a release serialized for {@code new Random()} after {@code setSeed(7)}. */
class SerializedRandomTest {
  private static final String ROW_OF_RELEASE_020 =
      "rO0ABXNyAClpby5ncmlkY2FzdC5yZXBsaWNhLmJ1ZGdldC5VbnNlZWRlZFJhbmRvbQHEMwG3b7j0AgAB"
          + "WgAIaXNTZWVkZWR4cgAQamF2YS51dGlsLlJhbmRvbTYyljRL8ApTAwADWgAUaGF2ZU5leHROZXh0R2F1"
          + "c3NpYW5EABBuZXh0TmV4dEdhdXNzaWFuSgAEc2VlZHhwAAAAAAAAAAAAAAAABd7s5mp4AQ==";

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
    assertReadsRow(ROW_OF_RELEASE_020);
  }

  /** No instrumentation reaches the stream that the JDK creates. */
  @Test
  @ExpectedFailure("serialized-random-of-0.2.0-is-refused")
  void readsTheSealedRowOfRelease020() throws Exception {
    byte[] row = Base64.getDecoder().decode(ROW_OF_RELEASE_020);
    // SealedObject takes no serialized bytes, so the row overwrites an array with a 27-byte header.
    ByteArrayOutputStream sealedBytes = new ByteArrayOutputStream();
    try (ObjectOutputStream output = new ObjectOutputStream(sealedBytes)) {
      output.writeObject(new SealedObject(new byte[row.length - 27], new NullCipher()));
    }
    byte[] bytes = sealedBytes.toByteArray();
    int offset = new String(bytes, ISO_8859_1).lastIndexOf(new String(row, 0, 4, ISO_8859_1));
    System.arraycopy(row, 0, bytes, offset, row.length);
    SealedObject sealed =
        (SealedObject) new ObjectInputStream(new ByteArrayInputStream(bytes)).readObject();

    assertThatCode(() -> sealed.getObject(new NullCipher())).doesNotThrowAnyException();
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
