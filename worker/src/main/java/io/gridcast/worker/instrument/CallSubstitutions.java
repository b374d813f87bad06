package io.gridcast.worker.instrument;

import static io.gridcast.worker.instrument.ExternalMethod.compilePatterns;

import io.gridcast.replica.budget.UnseededRandom;
import io.gridcast.worker.budget.OrderedCollections;
import io.gridcast.worker.budget.RowInputStream;
import java.util.Map;
import java.util.regex.Pattern;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Replaces the JDK's methods whose order of work differs between JVMs with equivalent ones. {@code
 * HashMap} and the other serializable tables stay, since stored data depends on their iteration
 * order and their class names.
 */
final class CallSubstitutions {
  /** Values are methods of {@link OrderedCollections}. */
  private static final Map<String, String> ORDERED_FACTORIES =
      Map.of(
          "java.util.Set.of", "createSet",
          "java.util.Set.copyOf", "copySet",
          "java.util.Map.of", "createMap",
          "java.util.Map.ofEntries", "createMapOfEntries",
          "java.util.Map.copyOf", "copyMap");

  private static final Pattern UNORDERED_COLLECTORS =
      compilePatterns("java/util/stream/Collectors#toUnmodifiable(Set|Map)\\(");

  /** The second operand is the number of entries from which the method uses other threads. */
  private static final Pattern BULK_OPERATIONS =
      compilePatterns("java/util/concurrent/ConcurrentHashMap#(forEach|search|reduce)\\w*\\(J");

  private static final Pattern PARALLEL_STREAMS =
      compilePatterns(
          "(java/util/stream/StreamSupport#[^)]+|[^#]+#parallel(Stream)?\\()\\)Ljava/util/stream/\\w*Stream;");

  private CallSubstitutions() {}

  /** Makes a subclass of {@code Random} extend {@link UnseededRandom}. */
  static void replaceSuperclass(ClassNode type) {
    if (!"java/util/Random".equals(type.superName)) {
      return;
    }
    String replacement = Type.getInternalName(UnseededRandom.class);
    for (MethodNode method : type.methods) {
      MethodInsnNode superCall = Instructions.findSuperCall(method);
      if (superCall != null && superCall.owner.equals(type.superName)) {
        superCall.owner = replacement;
      }
    }
    type.superName = replacement;
  }

  /**
   * Makes every {@code ObjectInputStream} that {@code type} constructs a {@link RowInputStream}.
   */
  static void replaceObjectStreams(ClassNode type) {
    String original = "java/io/ObjectInputStream";
    String replacement = Type.getInternalName(RowInputStream.class);
    if (original.equals(type.superName)) {
      type.superName = replacement;
    }
    for (MethodNode method : type.methods) {
      for (AbstractInsnNode instruction : method.instructions) {
        if (instruction instanceof TypeInsnNode allocation
            && allocation.getOpcode() == Opcodes.NEW
            && allocation.desc.equals(original)) {
          allocation.desc = replacement;
        } else if (instruction instanceof MethodInsnNode call
            && call.name.equals("<init>")
            && call.owner.equals(original)) {
          call.owner = replacement;
        }
      }
    }
  }

  /** Empties a finalizer, which the JVM would call on its own thread. Returns whether it is one. */
  static boolean disableFinalizer(MethodNode method) {
    boolean isFinalizer =
        method.name.equals("finalize")
            && method.desc.equals("()V")
            && (method.access & Opcodes.ACC_STATIC) == 0;
    if (isFinalizer) {
      method.instructions.clear();
      method.instructions.add(new InsnNode(Opcodes.RETURN));
      method.tryCatchBlocks.clear();
      method.localVariables = null;
      method.visibleLocalVariableAnnotations = null;
      method.invisibleLocalVariableAnnotations = null;
    }
    return isFinalizer;
  }

  /** Returns what precedes the call while its operands are spilled. */
  static InsnList replaceOperands(ExternalMethod target, CallOperands operands) {
    if (target.matchesPattern(BULK_OPERATIONS)) {
      InsnList threshold = new InsnList();
      threshold.add(new LdcInsnNode(Long.MAX_VALUE));
      return operands.replaceOperand(1, threshold);
    }
    return new InsnList();
  }

  /** Returns the code that takes the place of {@code call}, with its operands on the stack. */
  static InsnList replaceCall(MethodInsnNode call, ExternalMethod target, CallOperands operands) {
    String factory = ORDERED_FACTORIES.get(target.getQualifiedName());
    InsnList code = EnvironmentSubstitutions.replaceCall(call, target);
    if (code.size() > 0) {
      return code;
    } else if (factory != null && call.desc.startsWith("(Ljava/lang/Object;Ljava/lang/Object;")) {
      for (int index = 0; index < operands.getCount(); index++) {
        code.add(new InsnNode(Opcodes.POP));
      }
      code.add(operands.createArray());
      String result = Type.getReturnType(call.desc).getDescriptor();
      code.add(callOrderedFactory(factory, "([Ljava/lang/Object;)" + result));
    } else if (factory != null && call.desc.matches("\\((\\[|Ljava/util/).*")) {
      code.add(callOrderedFactory(factory, call.desc));
    } else if (target.matchesPattern(UNORDERED_COLLECTORS)) {
      code.add(callOrderedFactory(call.name, call.desc));
    } else {
      if (target.getQualifiedName().matches("java\\.util\\.Arrays\\.parallel(Sort|SetAll)")) {
        call.name = call.name.equals("parallelSort") ? "sort" : "setAll";
        call.desc = call.desc.replace("Comparable;", "Object;");
      }
      code.add(call);
      if (target.matchesPattern(PARALLEL_STREAMS)) {
        makeSequential(Type.getReturnType(call.desc), code);
      }
    }
    return code;
  }

  private static void makeSequential(Type streamType, InsnList code) {
    String baseStream = "java/util/stream/BaseStream";
    code.add(
        new MethodInsnNode(
            Opcodes.INVOKEINTERFACE, baseStream, "sequential", "()L" + baseStream + ";"));
    code.add(new TypeInsnNode(Opcodes.CHECKCAST, streamType.getInternalName()));
  }

  private static MethodInsnNode callOrderedFactory(String name, String descriptor) {
    return Instructions.callStatic(OrderedCollections.class, name, descriptor);
  }
}
