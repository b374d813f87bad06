package io.gridcast.upgrade.jar;

import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.MethodInsnNode;

/** Recognizes and removes the instructions that the released instrumenters inserted. */
final class Code {
  /** The package of the classes that instrumented code called. */
  static final String PACKAGE = "io/gridcast/replica/budget/";

  private Code() {}

  /** Returns the name of the probe that {@code instruction} calls, or an empty string. */
  static String getProbeName(@Nullable AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call && call.owner.equals(PACKAGE + "Probes")
        ? call.name
        : "";
  }

  /** Removes {@code instruction}, which must have {@code expectedOpcode}. */
  static AbstractInsnNode removeExpected(
      InsnList code, AbstractInsnNode instruction, int expectedOpcode) {
    if (instruction.getOpcode() != expectedOpcode) {
      throw new IllegalArgumentException(
          "opcode=%d adjoins a probe, expected %d"
              .formatted(instruction.getOpcode(), expectedOpcode));
    }
    code.remove(instruction);
    return instruction;
  }
}
