package io.gridcast.replica.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import org.junit.jupiter.api.Test;

class ActiveApplicationTest {
  /** An inherited default would silently replace the application's own method. */
  @Test
  void forwardsEveryMethodOfTheInterface() {
    assertThat(ActiveApplication.class.getMethods()).noneMatch(Method::isDefault);
  }
}
