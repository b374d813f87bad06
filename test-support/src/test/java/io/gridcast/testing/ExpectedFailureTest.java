package io.gridcast.testing;

import static io.gridcast.testing.ExpectedFailureExtension.requireFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpectedFailureTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  @ExpectedFailure("example")
  void failedAssertionCountsAsPassed(int value) {
    assertThat(value).isZero();
  }

  @Test
  void passingBodyFails() {
    assertThatThrownBy(() -> requireFailure(() -> null, "example"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("bug=example passes");
  }

  @Test
  void otherExceptionPropagates() {
    assertThatThrownBy(
            () ->
                requireFailure(
                    () -> {
                      throw new IOException("broken fixture");
                    },
                    "example"))
        .isInstanceOf(IOException.class);
  }
}
