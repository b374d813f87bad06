package io.gridcast.worker.instrument;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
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
import io.gridcast.worker.budget.CallBudget;
import io.gridcast.worker.budget.Metered;
import java.io.IOException;
import java.io.InputStream;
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
  private static final String STEP_REJECTION =
      "the call's computation and allocation exceed its budget of steps=25000000";

  @TempDir static Path directory;
  private static Path sourceJar;
  private static Path instrumentedJar;
  private static StateMachine application;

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
    application = ApplicationLoader.load(instrumentedJar);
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
        "digest loop",
        "message loop",
        "array",
        "matrix",
        "buffer",
        "buffer reference",
        "list",
        "range",
        "clones",
        "doubled string",
        "doubled list",
        "decoded strings",
        "written slices",
        "readers",
        "compared arrays",
        "searched list",
        "formats",
        "signatures",
        "backtracking",
        "backtracking pattern",
        "power",
        "exponent",
        "repeated string",
        "replaced string",
        "format width",
        "number stream",
        "generated stream",
        "shared sublists",
        "small set difference",
        "long code point offsets",
        "inflated stream",
        "reflective backtracking",
        "reflective power",
        "reflective repeat",
        "reflective list",
        "XML loop",
        "serialized allocation"
      })
  void rejectsUnboundedWorkAndRunsTheNextCall(String caseName) throws Exception {
    assertThat(runCase(caseName)).isEqualTo("rejected: " + STEP_REJECTION);
    assertThat(Metered.getMeter(application).getUsedSteps()).isEqualTo(CallBudget.MAX_CALL_STEPS);
    assertThat(runCase("echo")).isEqualTo("echo");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cache loop", "cache clock"})
  void discardsTheFieldsThatAnAbortedCallHasDamaged(String caseName) throws Exception {
    assertThat(runCase(caseName)).startsWith("rejected: ");

    assertThat(runCase("cache")).isEqualTo("loaded");
  }

  @Test
  @ExpectedFailure("step-count-loses-confirmed-writes")
  void iteratesAConcurrentSetOfIdentityHashesInOneOrder() throws Exception {
    assertThat(runCase("identity order")).isEqualTo("true");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HashSet",
        "HashMap",
        "subclass",
        "IdentityHashMap",
        "ConcurrentHashMap",
        "toSet",
        "toCollection",
        "toMap",
        "groupingBy",
        "groupingByConcurrent"
      })
  @ExpectedFailure("step-count-loses-confirmed-writes")
  void iteratesATableOfIdentityHashesInOneOrder(String table) throws Exception {
    assertThat(runCase("order of " + table)).isEqualTo(runCase("order of " + table));
  }

  @Test
  void keepsTheOrderAndSerializedFormOfTheJdksTables() throws Exception {
    try (URLClassLoader loader = new URLClassLoader(new URL[] {sourceJar.toUri().toURL()})) {
      Object expected = loader.loadClass("Scripted").getMethod("describeTables").invoke(null);

      assertThat(runCase("tables")).isEqualTo(expected);
    }
  }

  @Test
  void rejectsACallThatOverflowsTheStackInsideTheJdk() throws Exception {
    assertThat(runCase("JDK recursion")).matches("rejected: .* (frameCount|steps)=\\d+");
    assertThat(runCase("cyclic reference")).endsWith("recursed without end inside the JDK");
  }

  @ParameterizedTest
  @CsvSource({"expensive cyclic entry, nestingDepth=2000", "nested optionals, nestingDepth=2000"})
  void rejectsAndNamesWorkThatStepsCannotBound(String caseName, String reason) throws Exception {
    assertThat(runCase(caseName)).startsWith("rejected: ").contains(reason);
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
  @ExpectedFailure("serialized-enum-set-differs")
  void keepsTheOrderOfEnumsInADeserializedSet() throws Exception {
    assertThat(runCase("deserialized enums")).isEqualTo("true");
  }

  @ParameterizedTest
  @ValueSource(strings = {"XPath loops", "compiled XPath loops"})
  @ExpectedFailure("jdk-work-stops-group")
  void rejectsAnXPathThatVisitsMoreNodesThanTheBudgetHasSteps(String caseName) throws Exception {
    assertThat(runCase(caseName)).startsWith("rejected: ");
  }

  @Test
  @ExpectedFailure("jdk-work-stops-group")
  void rejectsAStylesheetThatVisitsMoreNodesThanTheBudgetHasSteps() throws Exception {
    assertThat(runCase("XSLT loops")).startsWith("rejected: ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"deserialized sets", "deserialized shared list", "deserialized array"})
  @ExpectedFailure("jdk-work-stops-group")
  void rejectsADeserializationThatDoesMoreWorkThanTheBudgetHasSteps(String caseName)
      throws Exception {
    assertThat(runCase(caseName)).startsWith("rejected: ");
  }

  @Test
  @ExpectedFailure("jdk-work-stops-group")
  void rejectsAnExpensiveCallThatOverflowsTheStackInsideTheJdk() {
    assertThatCode(
            () -> runCase(ApplicationLoader.load(instrumentedJar), "expensive cyclic reference"))
        .doesNotThrowAnyException();
  }

  @Test
  void takesEqualStepsAfterACheckpointAndAtAMemberThatStartsFromIt() throws Exception {
    StateMachine joiner = ApplicationLoader.load(instrumentedJar);
    Metered meter = Metered.getMeter(application);
    runCase("shared mapper");

    meter.resetFields();

    for (int call = 0; call < 40; call++) {
      meter.setLocal(true);
      runCase("shared mapper");
      meter.setLocal(false);
      assertThat(runCase("shared mapper")).isEqualTo(runCase(joiner, "shared mapper"));
      assertThat(meter.getUsedSteps()).isEqualTo(Metered.getMeter(joiner).getUsedSteps());
    }
  }

  @Test
  @ExpectedFailure("step-count-loses-confirmed-writes")
  void takesEqualStepsInALibraryTableWithEnumKeys() throws Exception {
    List<Integer> stepCounts = new ArrayList<>();
    for (StateMachine member : List.of(application, ApplicationLoader.load(instrumentedJar))) {
      runCase(member, "enum table");
      stepCounts.add(Metered.getMeter(member).getUsedSteps());
    }

    assertThat(stepCounts.get(1)).isEqualTo(stepCounts.get(0));
  }

  @Test
  void takesEqualStepsInASkipList() throws Exception {
    List<Integer> stepCounts = new ArrayList<>();
    for (int call = 0; call < 10; call++) {
      runCase("skip list");
      stepCounts.add(Metered.getMeter(application).getUsedSteps());
    }

    assertThat(stepCounts).containsOnly(stepCounts.get(0));
  }

  @Test
  void keepsASkipListInAFieldBalancedAndEqualAtEachMember() throws Exception {
    StateMachine joiner = ApplicationLoader.load(instrumentedJar);
    Metered.getMeter(application).resetFields();
    for (int logIndex = 1; logIndex <= 3000; logIndex++) {
      Message message = new Message(CLIENT, logIndex, 1, "shared skip list".getBytes(UTF_8));
      application.applyUpdate(message, null);
      joiner.applyUpdate(message, null);

      assertThat(Metered.getMeter(application).getUsedSteps())
          .isEqualTo(Metered.getMeter(joiner).getUsedSteps())
          .isLessThan(20_000); // Every case takes about 16,500.
    }
  }

  @Test
  @ExpectedFailure("nan-bits-depend-on-compilation")
  void storesEqualBitsForEveryComputedNan() throws Exception {
    assertThat(runCase("NaN bits")).isEqualTo("1");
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

  @Test
  void propagatesARealStackOverflowThatTheApplicationCatches() {
    assertThatThrownBy(
            () -> runCase(ApplicationLoader.load(instrumentedJar), "expensive cyclic reference"))
        .hasCauseInstanceOf(StackOverflowError.class);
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
    "cyclic list, 'rejected: a collection contains itself, or exceeds nestingDepth=2000'",
    "orders, [true]",
    "weak maps, true",
    "bulk operation, true 19999",
    "collected references, true",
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
    "cyclic key, 'rejected: a collection contains itself, or exceeds nestingDepth=2000'",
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

  private static String runCase(String caseName) throws Exception {
    return runCase(application, caseName);
  }

  private static String runCase(StateMachine target, String caseName) throws Exception {
    FutureTask<String> call =
        new FutureTask<>(
            () -> {
              try {
                return new String(target.applyUpdate(createMessage(caseName), null), UTF_8);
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
