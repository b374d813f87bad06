package io.gridcast.upgrade;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.Transaction;
import io.gridcast.base.Digest;
import io.gridcast.provisioning.bundle.ImageStore;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.upgrade.jar.ReleasedJars;
import io.gridcast.worker.ApplicationLoader;
import io.gridcast.worker.budget.BudgetedApplication;
import io.gridcast.worker.instrument.Jars;
import io.gridcast.wormhole.api.ImageManifest;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Instruments a jar with Jackson, Guava and Kotlin's library by the releases' own code. */
class ReleasedJarsTest {
  private static final List<String> LIBRARY_CLASSES =
      List.of(
          "com.fasterxml.jackson.annotation.JsonValue",
          "com.fasterxml.jackson.core.JsonParser",
          "com.fasterxml.jackson.databind.ObjectMapper",
          "com.google.common.base.Splitter",
          "kotlin.Unit");

  /** The calls whose substitution by release 0.3.0 leaves no trace of the original. */
  private static final Pattern LASTING_SUBSTITUTIONS =
      Pattern.compile(
          "Runtime\\.(availableProcessors|maxMemory)|Thread\\.getId|\\.parallel|StreamSupport\\."
              + "|^finalize\\(|^\\w+\\(.*sym/\\w+Canonicalizer.*System\\.currentTimeMillis");

  static final Transaction UNUSED_STATE =
      (Transaction)
          new ReleasedObject(Transaction.class)
              .createProxy((proxy, method, arguments) -> null)
              .value();

  @TempDir Path directory;

  /** {@code wasUpgraded}: release 0.3.0 has added its guards to the jar of 0.2.0. */
  @ParameterizedTest
  @CsvSource({"V0_2_0, false", "V0_2_0, true", "V0_3_0, false"})
  void restoresEveryMethod(ReleaseFixture fixture, boolean wasUpgraded) throws Exception {
    Map<String, byte[]> originalEntries = collectEntries();
    Path jar = directory.resolve("application.jar");
    Jars.writeEntries(originalEntries, jar);
    instrumentJar(fixture, "instrumentJar", jar);
    if (wasUpgraded) {
      instrumentJar(ReleaseFixture.V0_3_0, "updateJar", jar);
    }

    Map<String, byte[]> entries = ReleasedJars.removeInstrumentation(Jars.readEntries(jar));

    assertThat(entries.keySet()).hasSizeGreaterThan(4000).isEqualTo(originalEntries.keySet());
    Jars.writeEntries(entries, jar);
    for (String name : entries.keySet()) {
      if (name.endsWith(".class")) {
        assertRestored(name, entries.get(name), originalEntries.get(name));
      }
    }
    assertThat(countVerifiedClasses(jar)).isGreaterThan(3800);
    assertRunsInThePresentRelease(jar);
  }

  private static void assertRestored(String name, byte[] classFile, byte[] originalFile) {
    assertThat(new String(classFile, ISO_8859_1).contains("gridcast/replica")).as(name).isFalse();
    List<String> methods = describeMethods(classFile);
    List<String> expectedMethods = describeMethods(originalFile);
    for (int index = 0; index < expectedMethods.size(); index++) {
      String expected = expectedMethods.get(index);
      if (!methods.get(index).equals(expected) && !LASTING_SUBSTITUTIONS.matcher(expected).find()) {
        assertThat(methods.get(index)).as(name).isEqualTo(expected);
      }
    }
  }

  /** Links each class, which throws a {@link VerifyError} for a wrong stack map frame. */
  private static int countVerifiedClasses(Path jar) throws Exception {
    int classCount = 0;
    try (URLClassLoader loader = createLoader(List.of(jar))) {
      for (String name : Jars.readEntries(jar).keySet()) {
        try {
          if (name.matches("[^-]+\\.class")) {
            String className = name.replaceFirst("\\.class$", "").replace('/', '.');
            assertThat(loader.loadClass(className).getDeclaredConstructors()).isNotNull();
            classCount++;
          }
        } catch (NoClassDefFoundError e) { // An optional dependency of a library is absent.
          assertThat(e).hasMessageNotContaining("budget");
        }
      }
    }
    return classCount;
  }

  private void assertRunsInThePresentRelease(Path jar) throws Exception {
    ImageStore store = new ImageStore(directory.resolve("images"));
    Digest image = store.buildImage(jar);
    Path storedJar =
        ImageManifest.getApplicationJar(
            store.getImageDirectory(image), store.listApplications(image).get(0));
    StateMachine application =
        new BudgetedApplication(ApplicationLoader.load(storedJar), cause -> {});
    Message message = new Message(ClientId.ofConsole(0), 1, 1, "a,b,a".getBytes(UTF_8));

    assertThat(application.answerQuery(message, UNUSED_STATE))
        .asString(UTF_8)
        .isEqualTo(new String(new LibraryApplication().answerQuery(message, UNUSED_STATE), UTF_8));
    assertThatThrownBy(() -> application.applyUpdate(message, UNUSED_STATE))
        .hasMessageContaining("nanoTime");
  }

  private void instrumentJar(ReleaseFixture fixture, String methodName, Path jar) throws Exception {
    ImageStore store =
        new ImageStore(
            fixture
                .unpackDirectory(directory.resolve(fixture.name()), "permits")
                .resolve("images"));
    List<Path> classPath =
        new ArrayList<>(
            FileTrees.listDirectory(store.getImageDirectory(store.listImages().get(0))));
    classPath.add(Path.of("fixtures", fixture.getRelease().toString(), "instrumenter.jar"));
    classPath.add(Jars.locateClass(ClassReader.class.getName()));
    classPath.add(Jars.locateClass(ClassNode.class.getName()));
    try (URLClassLoader loader = createLoader(classPath)) {
      ReleasedObject.loadClass(loader, "deployment.instrument.JarInstrumenter")
          .callMethod(methodName, jar, jar);
    }
  }

  private static URLClassLoader createLoader(List<Path> classPath) throws Exception {
    List<URL> urls = new ArrayList<>();
    for (Path path : classPath) {
      urls.add(path.toUri().toURL());
    }
    return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }

  private static Map<String, byte[]> collectEntries() throws Exception {
    String className = LibraryApplication.class.getName();
    Map<String, byte[]> entries = new TreeMap<>(Jars.readEntries(Jars.locateClass(className)));
    entries.keySet().removeIf(name -> !name.startsWith(className.replace('.', '/')));
    for (String libraryClass : LIBRARY_CLASSES) {
      entries.putAll(Jars.readEntries(Jars.locateClass(libraryClass)));
    }
    entries.put("META-INF/services/" + StateMachine.class.getName(), className.getBytes(UTF_8));
    return entries;
  }

  private static List<String> describeMethods(byte[] classFile) {
    ClassNode type = new ClassNode();
    new ClassReader(classFile).accept(type, ClassReader.SKIP_FRAMES | ClassReader.SKIP_DEBUG);
    return type.methods.stream().map(ReleasedJarsTest::describeMethod).toList();
  }

  /** Omits a store and its immediate reload, which a compiler emits too. */
  private static String describeMethod(MethodNode method) {
    List<String> words = new ArrayList<>(List.of(method.name + method.desc));
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof LabelNode label) {
        for (TryCatchBlockNode block : method.tryCatchBlocks) {
          int roleIndex = List.of(block.start, block.end, block.handler).indexOf(label);
          if (roleIndex >= 0) {
            words.add(roleIndex + ":" + block.type);
          }
        }
      } else if (instruction instanceof VarInsnNode load
          && words
              .get(words.size() - 1)
              .equals((load.getOpcode() - Opcodes.ILOAD + Opcodes.ISTORE) + " " + load.var)) {
        words.remove(words.size() - 1);
      } else {
        words.add(instruction.getOpcode() + " " + describeOperand(instruction));
      }
    }
    return String.join(", ", words).replace("InheritableThreadLocal", "ThreadLocal");
  }

  private static Object describeOperand(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return call.owner + "." + call.name + call.desc + call.itf;
    } else if (instruction instanceof InvokeDynamicInsnNode call) {
      return Arrays.toString(call.bsmArgs);
    } else if (instruction instanceof TypeInsnNode type) {
      return type.desc;
    } else if (instruction instanceof VarInsnNode access) {
      return access.var;
    }
    return instruction instanceof LdcInsnNode constant ? constant.cst : "";
  }
}
