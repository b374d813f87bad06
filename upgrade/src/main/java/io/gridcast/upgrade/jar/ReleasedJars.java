package io.gridcast.upgrade.jar;

import io.gridcast.provisioning.config.ConfigurationException;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Converts the entries of an earlier release's application jar to input for {@code image build}.
 */
public final class ReleasedJars {
  private ReleasedJars() {}

  /**
   * Undoes the instrumentation of release 0.2.0, of 0.3.0, or of both. Finalizers stay empty,
   * parallel operations sequential, and properties of the JVM constant, as 0.3.0 made them.
   */
  public static Map<String, byte[]> removeInstrumentation(Map<String, byte[]> entries) {
    Map<String, byte[]> ownEntries = new TreeMap<>(entries);
    ownEntries
        .keySet()
        .removeIf(name -> name.startsWith("META-INF/gridcast/") || name.startsWith(Code.PACKAGE));
    ClassRenamer renamer = new ClassRenamer(SubstitutionRemover.ORIGINAL_CLASSES);
    return convertClasses(ownEntries, classFile -> restoreClass(renamer.readClass(classFile)));
  }

  /** Redirects references to Gridcast's classes that have moved. Other classes keep their bytes. */
  public static Map<String, byte[]> relocateReferences(Map<String, byte[]> entries) {
    Map<String, String> newNames = new TreeMap<>();
    for (String name :
        "BootClock Decoder Digest Encodable Encoder MalformedDataException TokenBucket"
            .split(" ", -1)) {
      newNames.put("io/gridcast/wormhole/api/" + name, "io/gridcast/base/" + name);
    }
    newNames.keySet().removeIf(name -> entries.containsKey(name + ".class"));
    ClassRenamer renamer = new ClassRenamer(newNames);
    return convertClasses(
        entries,
        classFile ->
            renamer.hasOldName(classFile) ? writeClass(renamer.readClass(classFile)) : classFile);
  }

  public static boolean refersToMovedClass(Map<String, byte[]> entries) {
    return relocateReferences(entries).entrySet().stream()
        .anyMatch(entry -> !Arrays.equals(entry.getValue(), entries.get(entry.getKey())));
  }

  private static byte[] restoreClass(ClassNode type) {
    for (MethodNode method : type.methods) {
      FlowProbeRemover.removeProbes(method);
      CallProbeRemover.removeProbes(method.instructions);
      SubstitutionRemover.restoreCalls(method.instructions);
      SpillRemover.removeSpills(method);
    }
    BridgeRemover.removeBridges(type);
    return writeClass(type);
  }

  private static byte[] writeClass(ClassNode type) {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    type.accept(writer);
    return writer.toByteArray();
  }

  private static Map<String, byte[]> convertClasses(
      Map<String, byte[]> entries, UnaryOperator<byte[]> conversion) {
    Map<String, byte[]> convertedEntries = new TreeMap<>(entries);
    convertedEntries.replaceAll(
        (name, content) -> {
          try {
            return name.endsWith(".class") ? conversion.apply(content) : content;
          } catch (RuntimeException e) { // ASM has no one type for malformed input.
            throw new ConfigurationException(
                "cannot convert entry=" + name + " of the application: " + e);
          }
        });
    return convertedEntries;
  }
}
