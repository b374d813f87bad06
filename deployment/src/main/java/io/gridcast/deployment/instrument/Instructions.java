package io.gridcast.deployment.instrument;

import io.gridcast.replica.budget.Probes;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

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

  /** Calls a probe with a copy of the stack's top value, followed by {@code constants}. */
  static InsnList callProbeWithOperand(String name, Object... constants) {
    InsnList code = callProbe(name, constants);
    code.insert(new InsnNode(Opcodes.DUP));
    return code;
  }

  /** Returns the nominal size of the type whose descriptor starts with {@code descriptorStart}. */
  static int getElementBytes(char descriptorStart) {
    return switch (descriptorStart) {
      case 'Z', 'B' -> 1;
      case 'C', 'S' -> 2;
      case 'J', 'D' -> 8;
      default -> 4;
    };
  }
}
