package io.gridcast.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.Role;
import io.gridcast.grid.application.ExtendedGridStateMachine;
import io.gridcast.grid.application.GridStateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** Nothing checks the grid application at run time, so it may use only deterministic members. */
class GridAllowListTest {
  @Test
  void gridApplicationUsesOnlyAllowedJdkMembers() throws IOException {
    assertThat(findUnlistedMembers(GridStateMachine.class))
        .as("members that grid-allow-list.txt lacks, each with one of its users")
        .isEmpty();
  }

  @Test
  void directPartOfAnExtensionUsesOnlyAllowedJdkMembers() throws IOException {
    // These format what the extension has thrown, which happens only in a worker, or parse the
    // manifest.
    assertThat(findUnlistedMembers(ExtendedGridStateMachine.class))
        .containsOnlyKeys(
            "java.lang.Class.getName",
            "java.lang.Object.getClass",
            "java.lang.String.replaceAll",
            "java.util.regex.Pattern.compile");
  }

  @Test
  void findsNondeterministicMembersBehindCallsAndLambdas() throws IOException {
    assertThat(findUnlistedMembers(Nondeterministic.class))
        .containsKeys(
            "java.lang.System.nanoTime",
            "java.util.Set.of",
            "java.lang.Enum.hashCode",
            "concat.double@LocalSource.readValue");
  }

  private static Map<String, String> findUnlistedMembers(Class<?> root) throws IOException {
    Map<String, String> members = ReachableMembers.findJdkMembers(root);
    try (InputStream input = GridAllowListTest.class.getResourceAsStream("grid-allow-list.txt")) {
      for (String line : new String(input.readAllBytes(), UTF_8).lines().toList()) {
        List<String> words = List.of(line.split(" "));
        words.forEach(member -> members.remove(words.get(0) + "." + member));
      }
    }
    return members;
  }

  interface Source {
    Object readValue(double fraction);
  }

  static final class LocalSource implements Source {
    @Override
    public Object readValue(double fraction) {
      LongSupplier clock = System::nanoTime;
      return Set.of(clock, Role.CONSOLE.hashCode(), "fraction=" + fraction);
    }
  }

  static final class Nondeterministic {
    private final Source source = new LocalSource();

    Object readValue() {
      return source.readValue(1);
    }
  }
}
