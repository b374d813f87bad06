package io.gridcast.worker.instrument;

import io.gridcast.worker.budget.StaticFields;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** Adds the probes of the call budget to every class of an application. */
public final class JarInstrumenter {
  private static final Pattern SIGNATURE_ENTRY =
      Pattern.compile("META-INF/[^/]+\\.(SF|RSA|DSA|EC)", Pattern.CASE_INSENSITIVE);

  private JarInstrumenter() {}

  /** Reads a jar or a directory of classes. Equal content gives an equal {@code target}. */
  public static void instrumentJar(Path source, Path target) throws IOException {
    rewriteJar(source, target, true);
  }

  /** Adds the guards and substitutions to a jar that already counts its steps, as one of 0.2.0. */
  public static void updateJar(Path source, Path target) throws IOException {
    rewriteJar(source, target, false);
  }

  private static void rewriteJar(Path source, Path target, boolean addsCounters)
      throws IOException {
    Map<String, byte[]> entries = Jars.readEntries(source);
    entries.keySet().removeIf(SIGNATURE_ENTRY.asMatchPredicate()); // They no longer match.
    JarClasses classes = new JarClasses();
    forEachClass(source, entries, entry -> classes.addClass(entry.getValue()));
    forEachClass(
        source,
        entries,
        entry -> entry.setValue(instrumentClass(entry.getValue(), classes, addsCounters)));
    entries.put(StaticFields.JAR_ENTRY, classes.encodeStaticFields());
    Jars.writeEntries(entries, target);
  }

  private static void forEachClass(
      Path source, Map<String, byte[]> entries, Consumer<Map.Entry<String, byte[]>> action) {
    for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
      try {
        if (entry.getKey().endsWith(".class")) {
          action.accept(entry);
        }
      } catch (RuntimeException e) { // ASM has no one type for malformed input.
        throw new IllegalArgumentException(
            "cannot instrument entry=" + entry.getKey() + " of application=" + source + ": " + e);
      }
    }
  }

  private static byte[] instrumentClass(
      byte[] classFile, JarClasses classes, boolean addsCounters) {
    // Generated methods can be too close to the JVM's limit of 64 KiB to take every probe.
    Set<String> largeMethods = new HashSet<>();
    while (true) {
      ClassNode type = new ClassNode();
      new ClassReader(classFile).accept(type, ClassReader.EXPAND_FRAMES);
      MethodReferences.addBridges(type, classes);
      for (MethodNode method : type.methods) {
        if (method.instructions.size() > 0 && !CallSubstitutions.disableFinalizer(method)) {
          boolean isLarge = largeMethods.contains(method.name + method.desc);
          new CallInstrumenter(type.name, method, classes).addProbes(addsCounters && !isLarge);
          if (addsCounters) {
            new FlowInstrumenter(method).addProbes();
          }
        }
      }
      CallSubstitutions.replaceClasses(type);
      ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
      type.accept(writer);
      try {
        return writer.toByteArray();
      } catch (MethodTooLargeException e) {
        if (!largeMethods.add(e.getMethodName() + e.getDescriptor())) {
          throw e;
        }
      }
    }
  }
}
