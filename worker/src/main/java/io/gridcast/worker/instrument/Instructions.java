package io.gridcast.worker.instrument;

import io.gridcast.worker.budget.Probes;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Builds calls of {@link Probes}. */
final class Instructions {
  private static final Map<String, String> PROBE_DESCRIPTORS =
      Arrays.stream(Probes.class.getDeclaredMethods())
          .collect(Collectors.toMap(Method::getName, Type::getMethodDescriptor));

  private Instructions() {}

  /** Calls a probe whose last arguments are {@code constants}. The others are on the stack. */
  static InsnList callProbe(String name, Object... constants) {
    InsnList code = new InsnList();
    for (Object constant : constants) {
      code.add(new LdcInsnNode(constant));
    }
    code.add(
        new MethodInsnNode(
            Opcodes.INVOKESTATIC,
            Type.getInternalName(Probes.class),
            name,
            Objects.requireNonNull(PROBE_DESCRIPTORS.get(name), name)));
    return code;
  }

  static MethodInsnNode callStatic(Class<?> owner, String name, String descriptor) {
    return new MethodInsnNode(Opcodes.INVOKESTATIC, Type.getInternalName(owner), name, descriptor);
  }

  /** Calls a probe with a copy of the stack's top value, followed by {@code constants}. */
  static InsnList callProbeWithOperand(String name, Object... constants) {
    InsnList code = callProbe(name, constants);
    code.insert(new InsnNode(Opcodes.DUP));
    return code;
  }

  /** Returns the call with which a constructor initializes its object, or null in other methods. */
  static @Nullable MethodInsnNode findSuperCall(MethodNode method) {
    int uninitializedCount = 0;
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction.getOpcode() == Opcodes.NEW) {
        uninitializedCount++;
      } else if (instruction instanceof MethodInsnNode call
          && call.name.equals("<init>")
          && uninitializedCount-- == 0) {
        return method.name.equals("<init>") ? call : null;
      }
    }
    return null;
  }
}
