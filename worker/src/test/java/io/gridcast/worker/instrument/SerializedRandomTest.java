package io.gridcast.worker.instrument;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.gridcast.testing.ExpectedFailure;
import java.io.ByteArrayInputStream;
import java.io.ObjectInputStream;
import java.util.Base64;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Each row is what a release serialized for {@code new Random()} after {@code setSeed(7)}. */
class SerializedRandomTest {
  @Test
  void readsTheRowOfRelease030() {
    assertReadsRow(
        "rO0ABXNyAClpby5ncmlkY2FzdC5yZXBsaWNhLmJ1ZGdldC5VbnNlZWRlZFJhbmRvbWvCDYJOm7UqAgAB"
            + "WgAIaXNTZWVkZWR4cgAQamF2YS51dGlsLlJhbmRvbTYyljRL8ApTAwADWgAUaGF2ZU5leHROZXh0R2F1"
            + "c3NpYW5EABBuZXh0TmV4dEdhdXNzaWFuSgAEc2VlZHhwAAAAAAAAAAAAAAAABd7s5mp4AQ==");
  }

  @Test
  @ExpectedFailure("serialized-random-of-0.2.0-is-refused")
  void readsTheRowOfRelease020() {
    assertReadsRow(
        "rO0ABXNyAClpby5ncmlkY2FzdC5yZXBsaWNhLmJ1ZGdldC5VbnNlZWRlZFJhbmRvbQHEMwG3b7j0AgAB"
            + "WgAIaXNTZWVkZWR4cgAQamF2YS51dGlsLlJhbmRvbTYyljRL8ApTAwADWgAUaGF2ZU5leHROZXh0R2F1"
            + "c3NpYW5EABBuZXh0TmV4dEdhdXNzaWFuSgAEc2VlZHhwAAAAAAAAAAAAAAAABd7s5mp4AQ==");
  }

  private static void assertReadsRow(String base64) {
    byte[] row = Base64.getDecoder().decode(base64);
    Object random =
        assertDoesNotThrow(() -> new ObjectInputStream(new ByteArrayInputStream(row)).readObject());
    assertThat(((Random) random).nextLong()).isEqualTo(new Random(7).nextLong());
  }
}
