package io.gridcast.replica.process;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Pattern;

/** The classes of a replica that its {@link StartupCache} holds, those for faults included. */
public final class ProjectClasses {
  /** Set where the JVM compiles a cached method as soon as its classes are initialized. */
  static final String INITIALIZE_PROPERTY = "gridcast.initializeClasses";

  private static final Pattern ENTRY_PATTERN =
      Pattern.compile(
          "io/gridcast/(api|protocol|replica|storage|worker/budget|wormhole/api"
              + "|grid/(application|message))/[^-]*\\.class");

  private ProjectClasses() {}

  /** Initializers that run on two threads can deadlock, so no other thread may use the classes. */
  public static void loadClasses(boolean shouldInitialize) throws IOException {
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      Path file = Path.of(entry);
      if (Files.isRegularFile(file) && file.getFileName().toString().startsWith("gridcast-")) {
        try (JarFile jar = new JarFile(entry, false)) {
          jar.stream()
              .map(JarEntry::getName)
              .filter(ENTRY_PATTERN.asMatchPredicate())
              .forEach(name -> loadClass(name, shouldInitialize));
        }
      }
    }
  }

  private static void loadClass(String entryName, boolean shouldInitialize) {
    String className = entryName.substring(0, entryName.lastIndexOf('.')).replace('/', '.');
    try {
      Class.forName(className, shouldInitialize, ProjectClasses.class.getClassLoader());
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException("class=" + className + " is listed but not found", e);
    }
  }
}
