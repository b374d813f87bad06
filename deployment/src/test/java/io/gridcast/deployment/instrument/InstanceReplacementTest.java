package io.gridcast.deployment.instrument;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateMachine;
import io.gridcast.deployment.files.Jars;
import io.gridcast.replica.process.ApplicationLoader;
import io.gridcast.testing.ExpectedFailure;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that the JVM keeps no reference to the instance of a call that the budget rejected. */
public class InstanceReplacementTest {
  /** The application adds its class loader in each call. */
  public static final List<WeakReference<ClassLoader>> CALLED_LOADERS = new ArrayList<>();

  private static final String SOURCE =
      """
      import io.gridcast.api.*;
      import java.security.*;
      public class Sample implements StateMachine {
        MEMBERS
        public byte[] applyUpdate(Message message, Transaction transaction) { return null; }
        public byte[] answerQuery(Message message, StateReader state) {
          io.gridcast.deployment.instrument.InstanceReplacementTest.CALLED_LOADERS.add(
              new java.lang.ref.WeakReference<>(getClass().getClassLoader()));
          byte[] result = String.valueOf(getValue() == this).getBytes();
          return message.payload().length == 0 ? result : new byte[Integer.MAX_VALUE];
        }
      }
      """;

  @TempDir Path directory;

  @AfterEach
  void resetGlobalState() {
    CALLED_LOADERS.clear();
    Security.removeProvider("Sample");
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
        // The instrumenter leaves this class unchanged, as release 0.2.0 left ThreadLocal.
        "static ThreadLocal<Object> local = new InheritableThreadLocal<>();"
            + " Object getValue() { local.set(this); return local.get(); }"
      })
  void unloadsARejectedInstanceThatHasAThreadLocal(String members) throws IOException {
    StateMachine application = loadApplication(members);
    assertThat(runQuery(application, 0)).isEqualTo("true");

    assertThatThrownBy(() -> runQuery(application, 1)).isInstanceOf(RejectedMessageException.class);
    assertThat(runQuery(application, 0)).isEqualTo("true");

    WeakReference<ClassLoader> rejectedLoader = CALLED_LOADERS.get(0);
    for (int attempt = 0; attempt < 10 && !rejectedLoader.refersTo(null); attempt++) {
      System.gc();
    }
    assertThat(rejectedLoader.get()).isNull();
  }

  @Test
  @ExpectedFailure("rejections-leak-class-loaders")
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

  private static String runQuery(StateMachine application, int payloadLength) {
    Message message = new Message(ClientId.ofSubstation(1), 1, 1, new byte[payloadLength]);
    return new String(application.answerQuery(message, null), UTF_8);
  }

  private StateMachine loadApplication(String members) throws IOException {
    Path source =
        Files.writeString(directory.resolve("Sample.java"), SOURCE.replace("MEMBERS", members));
    Path classes = directory.resolve("classes");
    String[] arguments = {"-proc:none", "-d", classes.toString(), source.toString()};
    assertThat(ToolProvider.findFirst("javac").orElseThrow().run(System.out, System.err, arguments))
        .isZero();
    Map<String, byte[]> entries = new TreeMap<>(Jars.readEntries(classes));
    entries.put("META-INF/services/" + StateMachine.class.getName(), "Sample".getBytes(UTF_8));
    Jars.writeEntries(entries, directory.resolve("source.jar"));
    JarInstrumenter.instrumentJar(directory.resolve("source.jar"), directory.resolve("sample.jar"));
    return ApplicationLoader.load(directory.resolve("sample.jar"));
  }
}
