package io.gridcast.worker.instrument;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.gridcast.api.ClientId;
import io.gridcast.api.Membership;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateMachine;
import io.gridcast.testing.ExpectedFailure;
import io.gridcast.worker.ApplicationLoader;
import io.gridcast.worker.budget.BudgetedApplication;
import io.gridcast.worker.budget.CallBudget;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the cases of Scripted.java.txt from an instrumented jar that shades Jackson and the API. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CallBudgetTest {
  private static final ClientId CLIENT = ClientId.ofSubstation(1);
  private static final String STEP_REJECTION = "the call exceeds its budget of steps=25000000";

  @TempDir static Path directory;
  private static Path sourceJar;
  private static Path instrumentedJar;
  private static StateMachine loadedApplication;

  private final List<String> abortLocations = new ArrayList<>();
  private final BudgetedApplication application =
      new BudgetedApplication(loadedApplication, abortLocations::add);

  @BeforeAll
  static void loadApplication() throws IOException {
    sourceJar = directory.resolve("source.jar");
    instrumentedJar = directory.resolve("instrumented.jar");
    Map<String, byte[]> entries = new TreeMap<>();
    for (Class<?> type :
        List.of(StateMachine.class, ObjectMapper.class, JsonParser.class, JsonProperty.class)) {
      entries.putAll(Jars.readEntries(Jars.locateClass(type.getName())));
    }
    Jars.writeEntries(entries, sourceJar);
    entries.putAll(Jars.readEntries(compileApplication()));
    entries.put("META-INF/services/" + StateMachine.class.getName(), "Scripted".getBytes(UTF_8));
    Jars.writeEntries(entries, sourceJar);
    JarInstrumenter.instrumentJar(sourceJar, instrumentedJar);
    loadedApplication = ApplicationLoader.load(instrumentedJar);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "loop",
        "caught loop",
        "finally loop",
        "synchronized loop",
        "loop caught by the JDK",
        "stream loop",
        "message loop",
        "generated stream"
      })
  void rejectsAnEndlessLoop(String caseName) throws Exception {
    assertThat(runCase(caseName)).isEqualTo("rejected: " + STEP_REJECTION);
  }

  @ParameterizedTest
  @CsvSource({
    "loop, steps, steps=25000000",
    "endless recursion, depth, callDepth=10000",
    "System.nanoTime, guard, System.nanoTime",
    "JDK recursion, stack, overflowed the stack",
    "cyclic list, stack, overflowed the stack",
    "cyclic key, stack, overflowed the stack",
    "expensive cyclic entry, stack, overflowed the stack",
    "expensive cyclic reference, stack, overflowed the stack",
    "array, memory, exhausted",
    "buffer, memory, exhausted",
    "buffer reference, memory, exhausted",
    "list, memory, exhausted",
    "range, memory, exhausted",
    "serialized allocation, memory, exhausted"
  })
  void reportsAnAbortedCallAndAsksForAReplacement(String caseName, String cause, String reason)
      throws Exception {
    assertThat(runCase(caseName)).startsWith("rejected: ").contains(reason);

    assertThat(abortLocations).containsExactly("index=1 sender=substation-1 cause=" + cause);
    assertThat(application.isDamaged()).isTrue();
  }

  /**
   * It takes under a second, but reads its input several times as often as the budget has steps.
   */
  @Test
  @ExpectedFailure("jdk-call-stalls-group")
  void rejectsABacktrackingRegularExpressionByItsSteps() throws Exception {
    assertThat(runCase("backtracking")).isEqualTo("rejected: " + STEP_REJECTION);
  }

  /** An inherited default would silently replace the application's own method. */
  @Test
  void forwardsEveryMethodOfTheInterface() {
    assertThat(BudgetedApplication.class.getMethods()).noneMatch(Method::isDefault);
  }

  @Test
  void keepsTheWorkerAfterTheApplicationsOwnRejection() throws Exception {
    assertThat(runCase("own rejection")).isEqualTo("rejected: own");

    assertThat(abortLocations).isEmpty();
    assertThat(application.isDamaged()).isFalse();
  }

  @Test
  void givesACallIdentityHashesThatDoNotDependOnEarlierCalls() throws Exception {
    assertThat(runCase("identity hashes")).isEqualTo(runCase("identity hashes"));
  }

  /** A worker that numbers a constant in the first call has fewer new objects in the second. */
  @Test
  void givesConstantsIdentityHashesThatDoNotDependOnTheirFirstUse() throws Exception {
    assertThat(runCase("constant hashes")).startsWith("[").isEqualTo(runCase("constant hashes"));
  }

  @Test
  void keepsTheOrderAndSerializedFormOfTheJdksTables() throws Exception {
    try (URLClassLoader loader = new URLClassLoader(new URL[] {sourceJar.toUri().toURL()})) {
      Object expected = loader.loadClass("Scripted").getMethod("describeTables").invoke(null);

      assertThat(runCase("tables")).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "plain objects",
        "arrays",
        "lambdas",
        "queues",
        "records of arrays",
        "maps of enums",
        "entries of enums",
        "optionals of enums",
        "maps with enum keys",
        "identity maps",
        "hashed enums",
        "transient enums",
        "inherited enums",
        "locales",
        "math contexts"
      })
  void serializesKeysWithJvmDependentHashesInInsertionOrder(String keyType) throws Exception {
    assertThat(runCase("serialized keys: " + keyType)).isEqualTo("[true, true]");
  }

  @ParameterizedTest
  @CsvSource({
    "serialized enums, '[true, true]'",
    "serialized shared records, 3",
    "serialized keys of one list, true",
    "serialized cyclic records, 3",
    "serialized cyclic list, true",
    "serialized deep records, 3"
  })
  void serializesASetWhoseKeysReachOtherObjects(String caseName, String expected) throws Exception {
    assertThat(runCase(caseName)).isEqualTo(expected);
  }

  @Test
  void limitsQueriesViewsAndSubscriptionChecks() {
    assertThatThrownBy(() -> application.answerQuery(createMessage("loop"), null))
        .hasMessage(STEP_REJECTION);
    assertThatThrownBy(() -> application.applyView(new Membership(1, 1, 1, List.of()), null))
        .hasMessage(STEP_REJECTION);
    assertThatThrownBy(() -> application.mayFollowGroup(CLIENT)).hasMessage(STEP_REJECTION);
  }

  @Test
  void recursionHasTheSameOutcomeBeforeAndAfterCompilation() throws Exception {
    for (int round = 0; round < 5; round++) {
      assertThat(runCase("deep recursion")).isEqualTo("9000");
      assertThat(runCase("unwound recursion")).isEqualTo("9000");
      assertThat(runCase("endless recursion")).matches("rejected: .* callDepth=10000");
      assertThat(runCase("stream recursion")).matches("rejected: .* callDepth=10000");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "failed initializer, caught java.lang.NoClassDefFoundError: NoClassDefFoundError",
    "looping initializer, caught java.lang.NoClassDefFoundError: NoClassDefFoundError",
    "cast, caught java.lang.ClassCastException: ClassCastException",
    "index, caught java.lang.ArrayIndexOutOfBoundsException: ArrayIndexOutOfBoundsException",
    "substring, caught java.lang.StringIndexOutOfBoundsException: StringIndexOutOfBoundsException",
    "character, caught java.lang.StringIndexOutOfBoundsException: StringIndexOutOfBoundsException",
    "wrapped cast, java.lang.ClassCastException: ClassCastException frames=0",
    "future cast, caught java.util.concurrent.CompletionException: java.lang.ClassCastException: ClassCastException",
    "nested initializer, 120000000",
    "orders, [true]",
    "bulk operation, true 19999",
    "hex ranges, 131072",
    "method order, '[apply, bay, get, size, zone]'",
    "inflated text, inflated text",
    "reflective split, 2",
    "XML, x & y",
    "XML output, true",
    "XPath, '[400/400, 801/801, 200/200, xxx/xxx]'",
    "deserialized table, true",
    "own input filter, refused",
    "deserialized chain, true",
    "deserialized cycle, true",
    "deserialized references, 5800",
    "serialized enum pair, true",
    "XPath parent steps, 3",
    "XSLT, 300",
    "XML entities, 7",
    "XML nesting, refused",
    "largest payload match, true",
    "parallel stream, false",
    "finalizer, 0",
    "parsed fields, '11000 11000 5 '",
    "parsed decimals, 111111",
    "drained stack, 10000",
    "set difference, 5000",
    "subsets, 7999",
    "flipped bits, 64000",
    "code point offsets, 60000",
    "identity keys, true false",
    "own hash code, true",
    "percent sign, 5% (2027010812)",
    "serialized reference, -2",
    "serialized bound reference, BAY",
    "seeded generator, true",
    "ticking fixed clock, 0",
    "own message, caught java.lang.ArithmeticException: own",
    "required value, caught java.lang.NullPointerException: bay",
    "thrown error, rejected: the application threw java.lang.OutOfMemoryError",
    "seeded random, 85",
    "fixed clock, 1970-01-01T00:00:00Z",
    "json, 'Permit[bay=12, holders=[a]]'"
  })
  void givesTheSameResultAtTheFirstAndLaterCalls(String caseName, String expected)
      throws Exception {
    assertThat(List.of(runCase(caseName), runCase(caseName))).containsOnly(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "System.nanoTime",
        "System.currentTimeMillis",
        "Instant.now",
        "Clock.millis",
        "LocalDate.now",
        "Date.<init>",
        "Math.random",
        "UUID.randomUUID",
        "Random.next",
        "Random.nextLong",
        "Clock.instant",
        "ZonedDateTime.now",
        "SplittableRandom.nextLong",
        "SplittableRandom.nextInt",
        "Random.next without a seed",
        "Collections.shuffle",
        "BigInteger.<init>",
        "File.canRead",
        "File.getFreeSpace",
        "Formatter.<init>",
        "Thread.start",
        "Thread.sleep",
        "Files.exists",
        "System.exit"
      })
  void rejectsAndNamesAForbiddenMethod(String methodName) throws Exception {
    assertThat(runCase(methodName))
        .startsWith("rejected: the application called java.")
        .contains(methodName);
  }

  @Test
  void writesAnEqualJarForEqualInput() throws IOException {
    JarInstrumenter.instrumentJar(sourceJar, directory.resolve("second.jar"));

    assertThat(directory.resolve("second.jar")).hasSameBinaryContentAs(instrumentedJar);
  }

  @Test
  void namesTheEntryThatIsNotAClassFile() throws IOException {
    Path jar = directory.resolve("malformed.jar");
    Jars.writeEntries(Map.of("Truncated.class", new byte[3]), jar);

    assertThatThrownBy(() -> JarInstrumenter.instrumentJar(jar, directory.resolve("unused.jar")))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("entry=Truncated.class");
  }

  private String runCase(String caseName) throws Exception {
    FutureTask<String> call =
        new FutureTask<>(
            () -> {
              try {
                return new String(application.applyUpdate(createMessage(caseName), null), UTF_8);
              } catch (RejectedMessageException e) {
                return "rejected: " + e.getMessage();
              }
            });
    Thread thread = new Thread(null, call, "application", CallBudget.STACK_BYTES);
    thread.setDaemon(true);
    thread.start();
    return call.get();
  }

  private static Message createMessage(String caseName) {
    return new Message(CLIENT, 1, 1, caseName.getBytes(UTF_8));
  }

  private static Path compileApplication() throws IOException {
    Path source = directory.resolve("Scripted.java");
    Path classes = directory.resolve("classes");
    try (InputStream input = CallBudgetTest.class.getResourceAsStream("Scripted.java.txt")) {
      Files.copy(input, source);
    }
    String[] arguments = {"-cp", sourceJar.toString(), "-d", classes.toString(), source.toString()};
    assertThat(ToolProvider.findFirst("javac").orElseThrow().run(System.out, System.err, arguments))
        .isZero();
    return classes;
  }
}
