package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;

/**
 * The product with one source file patched. The patched classes exist only in this class loader, so
 * the product needs no switch for them.
 */
final class BrokenVariant extends ClassLoader {
  private final Path outputDirectory;

  /**
   * Compiles a copy of {@code type}'s source in which {@code original} is replaced.
   *
   * @param original must occur exactly once, or the variant is out of date and the test fails
   */
  BrokenVariant(Path outputDirectory, String className, String original, String replacement)
      throws IOException {
    super(BrokenVariant.class.getClassLoader());
    this.outputDirectory = outputDirectory;
    String module = className.split("\\.", -1)[2];
    Path source =
        Path.of(
            "..",
            className.contains(".wormhole.api.") ? "wormhole-api" : module,
            "src/main/java",
            className.replace('.', '/') + ".java");
    String text = Files.readString(source);
    assertThat(text).as("the patch must apply to " + source).containsOnlyOnce(original);
    Path patched =
        Files.writeString(
            outputDirectory.resolve(source.getFileName()), text.replace(original, replacement));
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                null,
                null,
                "-proc:none",
                "-nowarn",
                "-d",
                outputDirectory.toString(),
                "-cp",
                System.getProperty("java.class.path"),
                patched.toString());
    assertThat(exitCode).as("javac's exit code").isZero();
  }

  /** Runs a test method against the patched product, and throws what it throws. */
  void runTest(Class<?> testClass, String methodName) throws Throwable {
    Class<?> reloaded = loadClass(testClass.getName());
    Constructor<?> constructor = reloaded.getDeclaredConstructor();
    Method method = reloaded.getDeclaredMethod(methodName);
    constructor.setAccessible(true);
    method.setAccessible(true);
    Object test = constructor.newInstance();
    try {
      method.invoke(test);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    } finally {
      if (test instanceof AutoCloseable closeable) {
        closeable.close();
      }
    }
  }

  /** Loads every project class anew, so that all of them link to the patched ones. */
  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("io.gridcast.")) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    String resource = name.replace('.', '/') + ".class";
    Path patched = outputDirectory.resolve(resource);
    try (InputStream input =
        Files.exists(patched)
            ? Files.newInputStream(patched)
            : getParent().getResourceAsStream(resource)) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes = input.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
