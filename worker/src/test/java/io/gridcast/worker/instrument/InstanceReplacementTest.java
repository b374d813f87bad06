package io.gridcast.worker.instrument;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateMachine;
import io.gridcast.testing.ExpectedFailure;
import io.gridcast.worker.ApplicationLoader;
import io.gridcast.worker.budget.Metered;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.security.Security;
import java.security.Signature;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that the JVM keeps no reference to the instance of a call that the budget rejected. */
public class InstanceReplacementTest {
  private static final List<WeakReference<ClassLoader>> CALLED_LOADERS = new ArrayList<>();

  private static final String SOURCE =
      """
      import io.gridcast.api.*;
      import java.security.*;
      import java.util.*;
      import java.util.concurrent.*;
      import java.util.concurrent.atomic.*;
      import java.util.function.*;
      public class Sample implements StateMachine {
        MEMBERS
        public byte[] applyUpdate(Message message, Transaction transaction) { return null; }
        public byte[] answerQuery(Message message, StateReader state) {
          io.gridcast.worker.instrument.InstanceReplacementTest.recordLoader(getClass());
          byte[] result = String.valueOf(getValue() == this).getBytes();
          return message.payload().length == 0 ? result : new byte[Integer.MAX_VALUE];
        }
      }
      """;

  @TempDir Path directory;

  /** The application calls this in each call. Its own weak references would be strong. */
  public static void recordLoader(Class<?> type) {
    CALLED_LOADERS.add(new WeakReference<>(type.getClassLoader()));
  }

  @AfterEach
  void resetGlobalState() {
    CALLED_LOADERS.clear();
    ApplicationLoader.setReloadingEnabled(true);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "static ThreadLocal<Object> local = new ThreadLocal<>();"
            + " Object getValue() { local.set(this); return local.get(); }",
        "ThreadLocal<Object> local = ThreadLocal.withInitial(() -> this);"
            + " Object getValue() { local.set(1); local.remove(); return local.get(); }",
        "ThreadLocal<Object> local = new ThreadLocal<>() {"
            + " protected Object initialValue() { return Sample.this; }"
            + " public Object get() { return super.get(); } };"
            + " Object getValue() { return local.get(); }",
        "ClassValue<Object> values = new ClassValue<>() {"
            + " protected Object computeValue(Class<?> type) { return Sample.this; } };"
            + " Object getValue() { return values.get(String.class); }",
        "static ThreadLocal<Object> local = new InheritableThreadLocal<>();"
            + " Object getValue() { local.set(this); return local.get(); }"
      })
  void unloadsARejectedInstanceThatHasAThreadLocal(String members) throws IOException {
    StateMachine application = loadApplication(members);
    assertThat(runQuery(application, 0)).isEqualTo("true");

    assertThatThrownBy(() -> runQuery(application, 1)).isInstanceOf(RejectedMessageException.class);
    assertThat(runQuery(application, 0)).isEqualTo("true");

    WeakReference<ClassLoader> rejectedLoader = CALLED_LOADERS.get(0);
    // The JVM can hold a loader for about 100 ms more. A leak holds it for the thread's lifetime.
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(10).toNanos();
    while (!rejectedLoader.refersTo(null) && System.nanoTime() - deadlineNanos < 0) {
      System.gc();
    }
    assertThat(rejectedLoader.get()).isNull();
  }

  @Test
  void unloadsAnInheritableThreadLocalOfAnObject() throws IOException {
    unloadsARejectedInstanceThatHasAThreadLocal(
        "ThreadLocal<Object> local = new InheritableThreadLocal<>();"
            + " Object getValue() { local.set(this); return local.get(); }");
  }

  @Test
  void replacesTheSecurityProviderOfARejectedInstance() throws IOException {
    StateMachine application =
        loadApplication(
            """
            static Provider provider = new Provider("Sample", "1", "") {
              public Service getService(String type, String algorithm) { return null; }
            };
            static { Security.addProvider(provider); }
            Object getValue() { return Security.getProvider("Sample") == provider ? this : null; }
            """);

    for (int round = 0; round < 3; round++) {
      assertThat(runQuery(application, 0)).isEqualTo("true");
      assertThatThrownBy(() -> runQuery(application, 1))
          .isInstanceOf(RejectedMessageException.class);
      // A TLS handshake searches all providers, also before the next call.
      assertThatCode(() -> List.of(Security.getProviders()).forEach(p -> p.getService("A", "B")))
          .doesNotThrowAnyException();
    }
    assertThat(runQuery(application, 0)).isEqualTo("true");
  }

  @Test
  void keepsASecurityProviderWithinItsInstance() throws IOException {
    String members =
        """
        public static class Hash extends MessageDigestSpi {
          protected void engineUpdate(byte input) {}
          protected void engineUpdate(byte[] input, int offset, int length) {}
          protected byte[] engineDigest() { return new byte[3]; }
          protected void engineReset() {}
        }
        static Provider provider =
            new Provider("Sample", "1", "") {{ put("MessageDigest.Own", Hash.class.getName()); }};
        static { Security.addProvider(provider); }
        Object getValue() {
          try {
            return MessageDigest.getInstance("Own", "Sample").getProvider() == provider
                && MessageDigest.getInstance("Own").getProvider() == provider
                && MessageDigest.getInstance("SHA-256", "SUN").digest().length == 32 ? this : null;
          } catch (GeneralSecurityException e) { return e; }
        }
        """;
    StateMachine firstVersion = loadApplication(members);
    StateMachine secondVersion = ApplicationLoader.load(directory.resolve("sample.jar"));

    assertThat(List.of(runQuery(firstVersion, 0), runQuery(secondVersion, 0))).containsOnly("true");
    assertThat(Security.getProvider("Sample")).isNull();
  }

  @Test
  void selectsAnAddedProviderByTheKey() throws IOException {
    StateMachine application =
        loadApplication(
            """
            public static class Verifier extends SignatureSpi {
              protected void engineInitVerify(PublicKey key) {}
              protected void engineInitSign(PrivateKey key) {}
              protected void engineUpdate(byte input) {}
              protected void engineUpdate(byte[] input, int offset, int length) {}
              protected byte[] engineSign() { return null; }
              protected boolean engineVerify(byte[] signature) { return true; }
              protected void engineSetParameter(String name, Object value) {}
              protected Object engineGetParameter(String name) { return null; }
            }
            static class OwnKey implements PublicKey {
              public String getAlgorithm() { return "Own"; }
              public String getFormat() { return null; }
              public byte[] getEncoded() { return null; }
            }
            static Provider provider = new Provider("Sample", "1", "") {{
              put("Signature.Ed25519", Verifier.class.getName());
              put("Signature.Own", Verifier.class.getName());
            }};
            static { Security.addProvider(provider); }
            Object getValue() {
              try {
                Signature signature = Signature.getInstance("Ed25519");
                signature.initVerify(new OwnKey());
                return signature.getProvider() == provider ? this : null;
              } catch (GeneralSecurityException e) { return e; }
            }
            """);

    assertThat(runQuery(application, 0)).isEqualTo("true");
    assertThatThrownBy(() -> Signature.getInstance("Own"))
        .isInstanceOf(NoSuchAlgorithmException.class);
  }

  /** Each {@code getValue} returns the instance only while its cache is empty. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          static int count; | count++ == 0 | 1
          static class Absent {} static class Client { static Absent unused; static int count; } | Client.count++ == 0 | 1
          long[] counts = {0}; | counts[0]++ == 0 | 1
          static Set<Object> keys = ConcurrentHashMap.newKeySet(); | keys.add(this) | 1
          Map<Object, Object> map = Collections.synchronizedMap(new WeakHashMap<>()); | map.put(this, 1) == null | 1
          Map<Object, Object> map = new IdentityHashMap<>(Map.of(1, 1)); | map.remove(1) != null | 1
          AtomicLong count = new AtomicLong(1000); | count.getAndIncrement() == 1000 | 1
          ThreadLocal<int[]> local = ThreadLocal.withInitial(() -> new int[1]); | local.get()[0]++ == 0 | 1
          Predicate<Object> isKnown = Predicate.not(new HashSet<>()::add); | !isKnown.test(1) | 1
          int first = System.identityHashCode(this); | System.identityHashCode(new Object()) == 0x1e3779b9 | 1
          static Map<Object, int[]> counts = Map.of(1, new int[1], 2, new int[1]); | counts.get(1)[0]++ == 0 | 1
          java.text.NumberFormat format = new java.text.DecimalFormat("0"); boolean isSet; boolean configure() { boolean isInitial = isSet ? false : !format.isParseIntegerOnly(); format.setParseIntegerOnly(isSet = true); return isInitial; } | configure() | 1
          Set<Integer> keys = new HashSet<>(List.of(2)); String listKeys() { keys.add(17); String text = keys.toString(); for (int key = 3; key < 99; key++) { keys.add(key); } keys.retainAll(List.of(2)); return text; } | listKeys().equals("[17, 2]") | 1
          StringBuilder text = new StringBuilder(); | text.append(1).length() == 1 | 1
          java.nio.ByteBuffer bytes = java.nio.ByteBuffer.allocate(9); | bytes.put((byte) 1).position() == 1 | 1
          Map<Object, Object> map = new LinkedHashMap<>(Map.of(1, 1)) {}; Set<Object> view = map.keySet(); | view.remove(1) && map.isEmpty() | 1
          SortedSet<Integer> view = new TreeSet<>(List.of(1, 2)).headSet(2); | view.remove(1) | 1
          Calendar calendar = new GregorianCalendar(2000, 0, 1); int addYear() { calendar.add(Calendar.YEAR, 1); return calendar.get(Calendar.YEAR); } | addYear() == 2001 | 1
          Object[] constants = {java.time.Clock.systemUTC(), new javax.crypto.spec.SecretKeySpec(new byte[16], "AES"), KeyPairGenerator.getInstance("Ed25519").generateKeyPair().getPublic()}; int count; public Sample() throws Exception {} | count++ == 0 | 1
          Random random = new Random(1); | random.nextLong() == new Random(1).nextLong() | 1
          Function<Integer, Integer> sumOf = Function.<Integer>identity().andThen(new AtomicInteger()::getAndAdd); | sumOf.apply(1) == 0 | 1
          MessageDigest digest = MessageDigest.getInstance("SHA-256"); public Sample() throws Exception {} boolean isEmpty() { boolean isEmpty = digest.digest()[0] == (byte) 0xe3; digest.update((byte) 1); return isEmpty; } | isEmpty() | 1
          java.lang.reflect.Field field = Sample.class.getDeclaredFields()[0]; | !field.isAccessible() && field.trySetAccessible() | 1
          java.lang.ref.Reference<Object> reference = new java.lang.ref.WeakReference<>(this); | reference.get() != null && !reference.enqueue() | 2
          java.nio.ByteBuffer bytes = java.nio.ByteBuffer.allocateDirect(9); | bytes.put((byte) 1).position() == 1 | 2
          Scanner scanner = new Scanner("1 2"); | scanner.nextInt() == 1 | 2
          """)
  void resetsACacheAtACheckpointAndKeepsLocalCallsOutOfIt(
      String field, String isEmptyTest, int expectedLoaderCount) throws IOException {
    StateMachine application =
        loadApplication(field + " Object getValue() { return " + isEmptyTest + " ? this : null; }");
    Metered meter = Metered.getMeter(application);
    assertThat(List.of(runQuery(application, 0), runQuery(application, 0)))
        .containsExactly("true", "false");

    meter.resetFields();
    meter.setLocal(true);
    runQuery(application, 0);
    meter.setLocal(false);
    CALLED_LOADERS.remove(2);

    assertThat(runQuery(application, 0)).isEqualTo("true");
    assertThat(CALLED_LOADERS.get(0).refersTo(CALLED_LOADERS.get(2).get()))
        .isEqualTo(expectedLoaderCount == 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "static class Counter { final Integer count = 0; } Object counter = new Counter();",
        "enum Counter { ONLY; final int count = ordinal(); } Object counter = Counter.ONLY;"
      })
  void resetsAFinalFieldThatReflectionHasChanged(String counterDeclaration) throws IOException {
    resetsACacheAtACheckpointAndKeepsLocalCallsOutOfIt(
        counterDeclaration
            + """
            record Constant(Runnable action) {}
            final Constant constant = new Constant(() -> toString());
            boolean setCount() {
              try {
                java.lang.reflect.Field field = Counter.class.getDeclaredField("count");
                field.setAccessible(true);
                boolean isInitial = field.get(counter).equals(0);
                field.set(counter, 1);
                return isInitial;
              } catch (ReflectiveOperationException e) { throw new IllegalStateException(e); }
            }
            """,
        "setCount()",
        1);
  }

  @Test
  void releasesTheCacheOfTheLocalInstanceAtEachCheckpoint() throws IOException {
    StateMachine application =
        loadApplication(
            "Scanner obstacle = new Scanner(\"\"); Map<Object, Object> cache = new WeakHashMap<>();"
                + " Object getValue() { return cache.put(this, 1) == null ? this : null; }");
    Metered meter = Metered.getMeter(application);
    meter.setLocal(true);

    for (int checkpoint = 0; checkpoint < 3; checkpoint++) {
      assertThat(List.of(runQuery(application, 0), runQuery(application, 0)))
          .containsExactly("true", "false");
      meter.resetFields();
    }
  }

  @Test
  void keepsAConstantTableWhoseViewIsInAField() throws IOException {
    StateMachine application =
        loadApplication(
            """
            static Map<TimeUnit, Integer> limits = new EnumMap<>(Map.of(TimeUnit.DAYS, 1));
            static Object entries = limits.entrySet();
            Object getValue() { return limits.size() == 1 ? this : null; }
            """);
    assertThat(runQuery(application, 0)).isEqualTo("true");

    Metered.getMeter(application).resetFields();

    assertThat(runQuery(application, 0)).isEqualTo("true");
  }

  @Test
  void leavesTheSystemPropertiesOutOfAReset() throws IOException {
    StateMachine application =
        loadApplication(
            "Properties all = System.getProperties(); Object keys = all.keySet();"
                + " Object getValue() { return this; }");
    runQuery(application, 0);
    System.setProperty(getClass().getName(), "set");

    Metered.getMeter(application).resetFields();

    assertThat(System.clearProperty(getClass().getName())).isEqualTo("set");
  }

  @Test
  void resetsJacksonWithoutLoadingItAgain() throws IOException {
    StateMachine application =
        loadApplication(
            """
            public record Permit(int bay, Date start) {}
            static com.fasterxml.jackson.databind.ObjectMapper mapper =
                new com.fasterxml.jackson.databind.ObjectMapper();
            Object getValue() {
              try {
                String json = "{\\"bay\\":1,\\"start\\":\\"2020-01-01\\"}";
                return mapper.readValue(json, Permit.class).bay() == 1 ? this : null;
              } catch (java.io.IOException e) { return e; }
            }
            """,
            ObjectMapper.class,
            JsonParser.class,
            JsonProperty.class);
    Metered meter = Metered.getMeter(application);
    List<Integer> stepCounts = new ArrayList<>();
    for (int call = 0; call < 4; call++) {
      assertThat(runQuery(application, 0)).isEqualTo("true");
      stepCounts.add(meter.getUsedSteps());
      if (call == 1) {
        meter.resetFields();
      }
    }

    assertThat(CALLED_LOADERS.get(3).get()).isNotNull().isSameAs(CALLED_LOADERS.get(0).get());
    assertThat(stepCounts.subList(2, 4)).isEqualTo(stepCounts.subList(0, 2));
    assertThat(stepCounts.get(1)).isLessThan(stepCounts.get(0));
  }

  @Test
  @ExpectedFailure("bulk-writer-forces-reloads")
  void resetsACipherWithoutLoadingItAgain() throws IOException {
    resetsACacheAtACheckpointAndKeepsLocalCallsOutOfIt(
        "Object cipher = javax.crypto.Cipher.getInstance(\"AES\"); int count;"
            + " public Sample() throws Exception {}",
        "count++ == 0",
        1);
  }

  @Test
  void loadsOneInstanceInATrainingRun() throws IOException {
    ApplicationLoader.setReloadingEnabled(false);
    StateMachine application =
        loadApplication("Scanner scanner = new Scanner(\"\"); Object getValue() { return this; }");
    runQuery(application, 0);

    Metered.getMeter(application).resetFields();
    runQuery(application, 0);

    assertThat(CALLED_LOADERS.get(1).get()).isNotNull().isSameAs(CALLED_LOADERS.get(0).get());
  }

  @Test
  void resetsTheGridApplicationWithoutLoadingItAgain() throws IOException {
    Path jar = directory.resolve("grid.jar");
    JarInstrumenter.instrumentJar(
        Jars.locateClass("io.gridcast.grid.application.GridStateMachine"), jar);
    PrintStream standardError = System.err;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setErr(new PrintStream(output, true, UTF_8));
    try {
      ApplicationLoader.load(jar);
      assertThat(output.toString(UTF_8)).doesNotContain("loaded again");

      loadApplication("Scanner scanner = new Scanner(\"\"); Object getValue() { return this; }");
      assertThat(output.toString(UTF_8)).contains("loaded again", "class=java.util.Scanner");
    } finally {
      System.setErr(standardError);
    }
  }

  private static String runQuery(StateMachine application, int payloadLength) {
    Message message = new Message(ClientId.ofSubstation(1), 1, 1, new byte[payloadLength]);
    return new String(application.answerQuery(message, null), UTF_8);
  }

  private StateMachine loadApplication(String members, Class<?>... libraries) throws IOException {
    Path source =
        Files.writeString(directory.resolve("Sample.java"), SOURCE.replace("MEMBERS", members));
    Path classes = directory.resolve("classes");
    String[] arguments = {"-proc:none", "-d", classes.toString(), source.toString()};
    assertThat(ToolProvider.findFirst("javac").orElseThrow().run(System.out, System.err, arguments))
        .isZero();
    Map<String, byte[]> entries = new TreeMap<>(Jars.readEntries(classes));
    entries.remove("Sample$Absent.class");
    for (Class<?> library : libraries) {
      entries.putAll(Jars.readEntries(Jars.locateClass(library.getName())));
    }
    entries.put("META-INF/services/" + StateMachine.class.getName(), "Sample".getBytes(UTF_8));
    Jars.writeEntries(entries, directory.resolve("source.jar"));
    JarInstrumenter.instrumentJar(directory.resolve("source.jar"), directory.resolve("sample.jar"));
    return ApplicationLoader.load(directory.resolve("sample.jar"));
  }
}
