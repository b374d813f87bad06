package io.gridcast.deployment.instrument;

import io.gridcast.replica.budget.OrderedConcurrentMap;
import io.gridcast.replica.budget.OrderedKeySet;
import java.util.List;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/** Generates the subclass of {@link OrderedConcurrentMap} that overrides {@code Map.keySet}. */
final class ConcurrentMapClass {
  static final String NAME = "io/gridcast/generated/ConcurrentHashMap";

  private static final List<String> CONSTRUCTOR_DESCRIPTORS =
      List.of("()V", "(I)V", "(IF)V", "(IFI)V", "(Ljava/util/Map;)V");

  private ConcurrentMapClass() {}

  static byte[] createClassFile() {
    Type superclass = Type.getType(OrderedConcurrentMap.class);
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    writer.visit(Opcodes.V17, Opcodes.ACC_PUBLIC, NAME, null, superclass.getInternalName(), null);
    writer.visitField(Opcodes.ACC_STATIC | Opcodes.ACC_FINAL, "serialVersionUID", "J", null, 1L);
    for (String descriptor : CONSTRUCTOR_DESCRIPTORS) {
      Method constructor = new Method("<init>", descriptor);
      GeneratorAdapter code = startMethod(writer, constructor);
      code.invokeConstructor(superclass, constructor);
      code.returnValue();
      code.endMethod();
    }
    Type keySet = Type.getType(OrderedKeySet.class);
    GeneratorAdapter code = startMethod(writer, new Method("keySet", "()Ljava/util/Set;"));
    code.invokeStatic(
        keySet, new Method("createView", "(Ljava/util/concurrent/ConcurrentHashMap;)" + keySet));
    code.returnValue();
    code.endMethod();
    addSetFactory(writer, "()");
    addSetFactory(writer, "(I)");
    return writer.toByteArray();
  }

  private static void addSetFactory(ClassWriter writer, String parameters) {
    Type keySet = Type.getType(OrderedKeySet.class);
    Method factory = new Method("newKeySet", parameters + keySet);
    GeneratorAdapter code =
        new GeneratorAdapter(Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC, factory, null, null, writer);
    code.newInstance(Type.getObjectType(NAME));
    code.dup();
    code.loadArgs();
    code.invokeConstructor(Type.getObjectType(NAME), new Method("<init>", parameters + "V"));
    code.getStatic(Type.getType(Boolean.class), "TRUE", Type.getType(Boolean.class));
    code.invokeStatic(
        keySet,
        new Method(
            "createView", "(Ljava/util/concurrent/ConcurrentHashMap;Ljava/lang/Object;)" + keySet));
    code.returnValue();
    code.endMethod();
  }

  /** Starts a public method that has pushed its receiver and its arguments. */
  private static GeneratorAdapter startMethod(ClassWriter writer, Method method) {
    GeneratorAdapter code = new GeneratorAdapter(Opcodes.ACC_PUBLIC, method, null, null, writer);
    code.loadThis();
    code.loadArgs();
    return code;
  }
}
