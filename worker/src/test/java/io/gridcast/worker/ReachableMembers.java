package io.gridcast.worker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Finds the members of the JDK that a class can reach through the project's code. */
final class ReachableMembers {
  private record Reference(String owner, String name, String descriptor) {}

  private final Map<String, ClassNode> classes = new HashMap<>();
  private final Set<Reference> calls = new HashSet<>();
  private final Set<MethodNode> scannedMethods = new HashSet<>();
  private final Map<String, String> usersByMember = new TreeMap<>();

  private ReachableMembers() {}

  /**
   * Returns one user of each member, such as {@code java.util.List.add}. A string concatenation
   * counts as {@code concat.TYPE} for each operand, and a record's own method as {@code
   * record.NAME}.
   */
  static Map<String, String> findJdkMembers(Class<?> root) {
    ReachableMembers search = new ReachableMembers();
    ClassNode rootNode = search.loadClass(Type.getInternalName(root));
    rootNode.methods.forEach(method -> search.scanMethod(rootNode, method));
    for (int previousCount = 0; previousCount < search.scannedMethods.size(); ) {
      previousCount = search.scannedMethods.size();
      for (ClassNode type : List.copyOf(search.classes.values())) {
        for (MethodNode method : type.methods) {
          if (method.name.equals("<clinit>") || search.isCalled(type.name, method)) {
            search.scanMethod(type, method);
          }
        }
      }
    }
    return search.usersByMember;
  }

  /** The JDK can call any method of its interfaces. */
  private boolean isCalled(String owner, MethodNode method) {
    if (calls.contains(new Reference(owner, method.name, method.desc))) {
      return true;
    } else if (!isInProject(owner) || method.name.equals("<init>")) {
      return false;
    }
    ClassNode type = loadClass(owner);
    return isCalled(type.superName, method)
        || type.interfaces.stream()
            .anyMatch(
                name ->
                    isInProject(name)
                        ? isCalled(name, method)
                        : declaresMethod(readClass(name), method.name, method.desc));
  }

  private void scanMethod(ClassNode type, MethodNode method) {
    if (!scannedMethods.add(method)) {
      return;
    }
    String user = type.name.replaceFirst(".*[/$]", "") + "." + method.name;
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof MethodInsnNode call
          && (call.name + call.desc).equals("valueOf(Ljava/lang/Object;)Ljava/lang/String;")) {
        addPrintedType(findPushedType(method, call.getPrevious()), user);
      } else if (instruction instanceof MethodInsnNode call) {
        addReference(call.owner, call.name, call.desc, user);
      } else if (instruction instanceof FieldInsnNode field) {
        addReference(field.owner, field.name, field.desc, user);
      } else if (instruction instanceof InvokeDynamicInsnNode call) {
        addDynamicCall(call, user);
      }
    }
  }

  private void addDynamicCall(InvokeDynamicInsnNode call, String user) {
    switch (call.bsm.getOwner()) {
      case "java/lang/invoke/StringConcatFactory" -> {
        for (Type operand : Type.getArgumentTypes(call.desc)) {
          addPrintedType(operand, user);
        }
      }
      case "java/lang/invoke/LambdaMetafactory" -> {
        Handle target = (Handle) call.bsmArgs[1];
        addReference(target.getOwner(), target.getName(), target.getDesc(), user);
      }
      case "java/lang/runtime/ObjectMethods" ->
          usersByMember.putIfAbsent("record." + call.name, user);
      default -> addReference(call.bsm.getOwner(), call.bsm.getName(), call.bsm.getDesc(), user);
    }
  }

  private void addPrintedType(Type type, String user) {
    if (type.getSort() == Type.OBJECT) {
      addReference(type.getInternalName(), "toString", "()Ljava/lang/String;", user);
    } else {
      // The text of a floating-point number differs between JDK versions, so each use counts.
      String suffix =
          type.getSort() == Type.DOUBLE || type.getSort() == Type.FLOAT ? "@" + user : "";
      usersByMember.putIfAbsent("concat." + type.getClassName() + suffix, user);
    }
  }

  /** Returns the type of {@code Object} if it is unknown. */
  private static Type findPushedType(MethodNode method, AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return Type.getReturnType(call.desc);
    } else if (instruction instanceof FieldInsnNode field) {
      return Type.getType(field.desc);
    }
    int index = method.instructions.indexOf(instruction);
    return method.localVariables.stream()
        .filter(variable -> instruction instanceof VarInsnNode load && variable.index == load.var)
        .filter(variable -> method.instructions.indexOf(variable.start) <= index)
        .filter(variable -> index < method.instructions.indexOf(variable.end))
        .map(variable -> Type.getType(variable.desc))
        .findFirst()
        .orElse(Type.getType(Object.class));
  }

  private void addReference(String owner, String name, String descriptor, String user) {
    calls.add(new Reference(owner, name, descriptor));
    if (!isInProject(owner)) {
      String className = owner.startsWith("[") ? "array" : owner.replace('/', '.');
      usersByMember.putIfAbsent(className + "." + name, user);
      return;
    }
    for (ClassNode type = loadClass(owner); !declaresMethod(type, name, descriptor); ) {
      if (type.superName == null) {
        return; // It is a field, or a method of an interface.
      }
      type = isInProject(type.superName) ? loadClass(type.superName) : readClass(type.superName);
      if (!isInProject(type.name) && declaresMethod(type, name, descriptor)) {
        addReference(type.name, name, descriptor, user);
      }
    }
  }

  private ClassNode loadClass(String name) {
    return classes.computeIfAbsent(name, ReachableMembers::readClass);
  }

  private static ClassNode readClass(String name) {
    try {
      ClassNode type = new ClassNode();
      new ClassReader(name).accept(type, ClassReader.SKIP_FRAMES);
      return type;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read class=" + name, e);
    }
  }

  private static boolean declaresMethod(ClassNode type, String name, String descriptor) {
    return type.methods.stream()
        .anyMatch(method -> method.name.equals(name) && method.desc.equals(descriptor));
  }

  private static boolean isInProject(String className) {
    return className.startsWith("io/gridcast/");
  }
}
