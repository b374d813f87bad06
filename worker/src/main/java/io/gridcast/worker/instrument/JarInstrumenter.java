package io.gridcast.worker.instrument;

import io.gridcast.worker.ExecutionMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** Adds the probes of the call budget to every class of an application. */
public final class JarInstrumenter {
  private static final Pattern SIGNATURE_ENTRY =
      Pattern.compile("META-INF/[^/]+\\.(SF|RSA|DSA|EC)", Pattern.CASE_INSENSITIVE);

  private JarInstrumenter() {}

  /** Reads a jar or a directory of classes. Equal content gives an equal {@code target}. */
  public static void instrumentJar(Path source, Path target) throws IOException {
    Map<String, byte[]> entries = Jars.readEntries(source);
    instrumentEntries(source, entries);
    Jars.writeEntries(entries, target);
  }

  /** Changes {@code entries}. Errors name {@code source}. */
  public static void instrumentEntries(Path source, Map<String, byte[]> entries) {
    entries.keySet().removeIf(SIGNATURE_ENTRY.asMatchPredicate()); // They no longer match.
    entries.remove(ExecutionMode.DIRECT_ENTRY);
    JarClasses classes = new JarClasses();
    forEachClass(source, entries, entry -> classes.addClass(entry.getValue()));
    forEachClass(
        source, entries, entry -> entry.setValue(instrumentClass(entry.getValue(), classes)));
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

  private static byte[] instrumentClass(byte[] classFile, JarClasses classes) {
    ClassNode type = new ClassNode();
    new ClassReader(classFile).accept(type, ClassReader.EXPAND_FRAMES);
    MethodReferences.addBridges(type, classes);
    for (MethodNode method : type.methods) {
      if (method.instructions.size() > 0 && !CallSubstitutions.disableFinalizer(method)) {
        new CallInstrumenter(type.name, method, classes).addProbes();
        new FlowInstrumenter(method).addProbes();
      }
    }
    CallSubstitutions.replaceSuperclass(type);
    CallSubstitutions.replaceObjectStreams(type);
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    type.accept(writer);
    return writer.toByteArray();
  }
}
