package io.gridcast.worker.instrument;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.gridcast.worker.budget.WrappedRows;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Constructor;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Redirects to {@link WrappedRows} the calls in which the JDK constructs an object stream: those
 * that unwrap a serialized object, and reflective ones. It runs after the instrumentation, whose
 * output identifies the code in the backups of release 0.4.0.
 */
public final class WrappedRowCalls {
  /** The name of the unwrapping methods, by class. */
  private static final Map<String, String> METHOD_NAMES =
      Map.of(
          "javax/crypto/SealedObject",
          "getObject",
          "java/security/SignedObject",
          "getObject",
          "java/rmi/MarshalledObject",
          "get");

  private static final String CONSTRUCTOR = "java/lang/reflect/Constructor";
  private static final String LOOKUP = "java/lang/invoke/MethodHandles$Lookup";
  private static final List<String> LOOKUP_METHOD_NAMES =
      List.of("findConstructor", "unreflectConstructor");

  private WrappedRowCalls() {}

  /** Changes only the classes in {@code entries} that have such a call. */
  public static void replaceCalls(Map<String, byte[]> entries) {
    List<Map.Entry<String, byte[]>> classFiles =
        entries.entrySet().stream().filter(entry -> entry.getKey().endsWith(".class")).toList();
    if (classFiles.stream()
        .map(entry -> new String(entry.getValue(), ISO_8859_1))
        .noneMatch(WrappedRowCalls::mayHaveCalls)) {
      return;
    }
    JarClasses classes = new JarClasses();
    classFiles.forEach(entry -> classes.addClass(entry.getValue()));
    classFiles.forEach(entry -> entry.setValue(convertClass(entry.getValue(), classes)));
  }

  private static boolean mayHaveCalls(String classFile) {
    return METHOD_NAMES.keySet().stream().anyMatch(classFile::contains)
        || classFile.contains(CONSTRUCTOR)
        || LOOKUP_METHOD_NAMES.stream().anyMatch(classFile::contains);
  }

  private static byte[] convertClass(byte[] classFile, JarClasses classes) {
    ClassNode type = new ClassNode();
    new ClassReader(classFile).accept(type, 0);
    boolean isChanged = false;
    for (MethodNode method : type.methods) {
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (instruction instanceof MethodInsnNode call) {
          isChanged |=
              METHOD_NAMES.containsValue(call.name)
                  ? replaceCall(method, call, classes)
                  : replaceConstructor(method, call);
        }
      }
    }
    if (!isChanged) {
      return classFile;
    }
    ClassWriter writer = new ClassWriter(0); // The stack's depth stays.
    type.accept(writer);
    return writer.toByteArray();
  }

  /** The call stays in the application's code, whose access rights the JDK checks. */
  private static boolean replaceConstructor(MethodNode method, MethodInsnNode call) {
    if (call.owner.equals(CONSTRUCTOR) && call.name.equals("newInstance")) {
      method.instructions.insertBefore(call, new InsnNode(Opcodes.SWAP));
      method.instructions.insertBefore(call, createReplacementCall(Constructor.class));
      method.instructions.insertBefore(call, new InsnNode(Opcodes.SWAP));
      return true;
    }
    if (call.owner.equals(LOOKUP) && LOOKUP_METHOD_NAMES.contains(call.name)) {
      method.instructions.insert(call, createReplacementCall(MethodHandle.class));
      return true;
    }
    return false;
  }

  private static MethodInsnNode createReplacementCall(Class<?> operandType) {
    Type type = Type.getType(operandType);
    return Instructions.callStatic(
        WrappedRows.class, "replaceConstructor", Type.getMethodDescriptor(type, type));
  }

  private static boolean replaceCall(MethodNode method, MethodInsnNode call, JarClasses classes) {
    ExternalMethod target = classes.findExternalMethod(call.owner, call.name, call.desc);
    if (target == null || !call.name.equals(METHOD_NAMES.get(target.owner()))) {
      return false;
    }
    String stream = "java/io/ObjectInputStream";
    String parameters = call.desc.substring(1, call.desc.indexOf(')'));
    String descriptor = "(L" + target.owner() + ";" + parameters + ")L" + stream + ";";
    method.instructions.insertBefore(
        call, Instructions.callStatic(WrappedRows.class, "openStream", descriptor));
    method.instructions.set(
        call,
        new MethodInsnNode(Opcodes.INVOKEVIRTUAL, stream, "readObject", "()Ljava/lang/Object;"));
    return true;
  }
}
