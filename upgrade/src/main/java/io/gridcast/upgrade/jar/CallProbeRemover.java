package io.gridcast.upgrade.jar;

import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Removes the probes that leave the operand stack as it was, with the code for their arguments. */
final class CallProbeRemover {
  private static final Pattern VOID_PROBES =
      Pattern.compile(
          "charge(?!Dimension).*|record.*|reject.*|checkSource|exitMethod|(enter|exit)Initializer");

  /** The next instruction stores or discards the result. */
  private static final Set<String> CONSUMED_PROBES =
      Set.of("chargeDimension", "meterText", "restoreMethodReference");

  /** Release 0.3.0 replaced these with a guard and a constant. */
  private static final Set<String> GUARDED_CONSTANTS =
      Set.of(
          "java.lang.System.nanoTime",
          "java.lang.System.currentTimeMillis",
          "java.lang.Math.random");

  private CallProbeRemover() {}

  /** Iterates backwards, since each probe follows its arguments. */
  static void removeProbes(InsnList code) {
    AbstractInsnNode instruction = code.getLast();
    while (instruction != null) {
      String name = Code.getProbeName(instruction);
      if (name.equals("rejectInput")) {
        restoreGuardedCall(code, instruction);
      }
      if (VOID_PROBES.matcher(name).matches()) {
        instruction = removeStatement(code, instruction);
      } else if (CONSUMED_PROBES.contains(name)) {
        instruction = removeStatement(code, instruction.getNext());
      }
      instruction = instruction.getPrevious();
    }
  }

  private static void restoreGuardedCall(InsnList code, AbstractInsnNode guard) {
    String name = (String) ((LdcInsnNode) guard.getPrevious()).cst;
    if (GUARDED_CONSTANTS.contains(name) && guard.getNext() instanceof LdcInsnNode constant) {
      int dotIndex = name.lastIndexOf('.');
      code.set(
          constant,
          new MethodInsnNode(
              Opcodes.INVOKESTATIC,
              name.substring(0, dotIndex).replace('.', '/'),
              name.substring(dotIndex + 1),
              constant.cst instanceof Long ? "()J" : "()D"));
    }
  }

  /** Removes {@code last} and the producers of its operands. Returns the next instruction. */
  private static AbstractInsnNode removeStatement(InsnList code, AbstractInsnNode last) {
    AbstractInsnNode next = last.getNext();
    int stackDelta = 0;
    do {
      stackDelta += getStackDelta(next.getPrevious());
      code.remove(next.getPrevious());
    } while (stackDelta != 0);
    return next;
  }

  /** Every argument of a probe takes one slot. */
  private static int getStackDelta(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return (call.desc.endsWith(")V") ? 0 : 1) - Type.getArgumentCount(call.desc);
    }
    return switch (instruction.getOpcode()) {
      case Opcodes.LDC, Opcodes.ICONST_0, Opcodes.ICONST_1 -> 1;
      case Opcodes.ILOAD, Opcodes.ALOAD, Opcodes.DUP -> 1;
      case Opcodes.DUP2 -> 2;
      case Opcodes.ANEWARRAY -> 0;
      case Opcodes.POP, Opcodes.ASTORE -> -1;
      case Opcodes.AASTORE -> -3;
      default ->
          throw new IllegalArgumentException(
              "opcode=" + instruction.getOpcode() + " computes a probe's argument");
    };
  }
}
