package io.gridcast.worker.instrument;

import static io.gridcast.worker.instrument.ExternalMethod.compilePatterns;
import static io.gridcast.worker.instrument.Instructions.callStatic;

import io.gridcast.worker.budget.SecurityProviders;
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

/** Replaces the JDK's methods that read or change what belongs to one JVM. */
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

  private static final Pattern PROVIDER_LISTS =
      compilePatterns(
          "java/security/Security#((add|remove|get)Provider\\(|insertProviderAt|getProviders\\(\\))");

  private static final Pattern SERVICE_FACTORIES =
      compilePatterns(
          "(java/security|java/security/cert|javax/crypto)/\\w+#getInstance\\((Ljava/lang/String;){1,2}\\)");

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
    } else if (target.getQualifiedName().equals("java.lang.String.intern")) {
      code.add(callStatic(StableValues.class, "internCopy", "(" + result + ")" + result));
    } else if (target.matchesPattern(PROVIDER_LISTS)) {
      code.add(callStatic(SecurityProviders.class, call.name, call.desc));
    } else if (target.matchesPattern(UNORDERED_MEMBERS)) {
      code.add(call);
      code.add(
          callStatic(
              StableValues.class, "sortMembers", "([Ljava/lang/Object;)[Ljava/lang/Object;"));
      code.add(new TypeInsnNode(Opcodes.CHECKCAST, result.getInternalName()));
    } else if (target.matchesPattern(SERVICE_FACTORIES)) {
      code.add(new LdcInsnNode(target.owner().replace('/', '.')));
      code.add(
          callStatic(
              SecurityProviders.class,
              Type.getArgumentCount(call.desc) == 1 ? "createService" : "createNamedService",
              call.desc.replaceFirst("\\).*", "Ljava/lang/String;)Ljava/lang/Object;")));
      code.add(new TypeInsnNode(Opcodes.CHECKCAST, result.getInternalName()));
    }
    return code;
  }
}
