package io.gridcast.worker.instrument;

import static io.gridcast.worker.instrument.ExternalMethod.compilePatterns;
import static io.gridcast.worker.instrument.Instructions.callStatic;

import io.gridcast.worker.budget.StableValues;
import java.util.Map;
import java.util.regex.Pattern;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Replaces the JDK's methods that read what belongs to one JVM. */
final class EnvironmentSubstitutions {
  /** Libraries size and seed their tables with these. A call that reads a clock is rejected. */
  private static final Map<String, Object> CONSTANT_RESULTS =
      Map.of(
          "java.lang.System.nanoTime", 1L,
          "java.lang.System.currentTimeMillis", 1L,
          "java.lang.Math.random", 0.5,
          "java.lang.Runtime.availableProcessors", 1,
          "java.lang.Runtime.maxMemory", 256L << 20,
          "java.lang.Thread.getId", 1L,
          "java.lang.Thread.threadId", 1L);

  private static final Pattern UNORDERED_MEMBERS =
      compilePatterns("java/lang/Class#get(Declared)?(Methods|Constructors)\\(");

  private EnvironmentSubstitutions() {}

  /** Returns the code that takes the place of {@code call}, or an empty list. */
  static InsnList replaceCall(MethodInsnNode call, ExternalMethod target) {
    InsnList code = new InsnList();
    Object constant = CONSTANT_RESULTS.get(target.getQualifiedName());
    Type result = Type.getReturnType(call.desc);
    if (constant != null) {
      if (call.getOpcode() != Opcodes.INVOKESTATIC) {
        code.add(new InsnNode(Opcodes.POP));
      }
      code.add(new LdcInsnNode(constant));
    } else if (target.getQualifiedName().equals("java.lang.System.identityHashCode")) {
      code.add(callStatic(StableValues.class, "getIdentityHash", call.desc));
    } else if (target.matchesPattern(UNORDERED_MEMBERS)) {
      code.add(call);
      code.add(
          callStatic(
              StableValues.class, "sortMembers", "([Ljava/lang/Object;)[Ljava/lang/Object;"));
      code.add(new TypeInsnNode(Opcodes.CHECKCAST, result.getInternalName()));
    }
    return code;
  }
}
