package io.gridcast.worker.instrument;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;

/** Distinguishes the methods that a jar declares from those of the JDK and the replica. */
final class JarClasses {
  private final Map<String, String> superclasses = new HashMap<>();
  private final Set<String> declaredMethods = new HashSet<>();

  void addClass(byte[] classFile) {
    ClassNode type = new ClassNode();
    new ClassReader(classFile).accept(type, ClassReader.SKIP_CODE);
    superclasses.put(type.name, type.superName);
    type.methods.forEach(
        method -> declaredMethods.add(type.name + "." + method.name + method.desc));
  }

  /** Returns null if {@code owner} declares the method, or inherits it from a class of the jar. */
  @Nullable ExternalMethod findExternalMethod(String owner, String name, String descriptor) {
    Set<String> visitedClasses = new HashSet<>(); // A malformed jar can have a cycle.
    String className = owner;
    while (visitedClasses.add(className)
        && !declaredMethods.contains(className + "." + name + descriptor)) {
      String superclass = superclasses.get(className);
      if (superclass == null) {
        return new ExternalMethod(className, name, descriptor);
      }
      className = superclass;
    }
    return null;
  }
}
