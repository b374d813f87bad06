package io.gridcast.worker.instrument;

import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Holds the operands of one instruction in temporary variables, where probes can read them. */
final class CallOperands {
  private final MethodNode method;
  private final List<Type> types;
  private final List<Integer> variableIndexes = new ArrayList<>();
  private final int endIndex;
  private boolean isUsed;

  CallOperands(MethodNode method, int firstTemporaryIndex, List<Type> types) {
    this.method = method;
    this.types = types;
    int variableIndex = firstTemporaryIndex;
    for (Type type : types) {
      variableIndexes.add(variableIndex);
      variableIndex += type.getSize();
    }
    endIndex = variableIndex;
  }

  int getCount() {
    return types.size();
  }

  /** Returns the void type beyond the last operand. */
  Type getType(int index) {
    return index < types.size() ? types.get(index) : Type.VOID_TYPE;
  }

  boolean isInt(int index) {
    return getType(index).equals(Type.INT_TYPE);
  }

  InsnList loadOperands(int... indexes) {
    isUsed = true;
    InsnList code = new InsnList();
    for (int index : indexes) {
      code.add(
          new VarInsnNode(types.get(index).getOpcode(Opcodes.ILOAD), variableIndexes.get(index)));
    }
    return code;
  }

  /** Calls a probe with the operands at {@code indexes}. */
  InsnList callProbe(String name, int... indexes) {
    InsnList code = loadOperands(indexes);
    code.add(Instructions.callProbe(name));
    return code;
  }

  /** Replaces an operand with the value that {@code code} pushes. */
  InsnList replaceOperand(int index, InsnList code) {
    code.add(
        new VarInsnNode(types.get(index).getOpcode(Opcodes.ISTORE), variableIndexes.get(index)));
    return code;
  }

  /** Pushes an array of the operands. An int is boxed, and any other primitive becomes null. */
  InsnList createArray() {
    InsnList code = new InsnList();
    code.add(new LdcInsnNode(types.size()));
    code.add(new TypeInsnNode(Opcodes.ANEWARRAY, "java/lang/Object"));
    for (int index = 0; index < types.size(); index++) {
      if (isInt(index) || types.get(index).getSort() >= Type.ARRAY) {
        code.add(new InsnNode(Opcodes.DUP));
        code.add(new LdcInsnNode(index));
        code.add(loadOperands(index));
        if (isInt(index)) {
          code.add(
              new MethodInsnNode(
                  Opcodes.INVOKESTATIC, "java/lang/Integer", "valueOf", "(I)Ljava/lang/Integer;"));
        }
        code.add(new InsnNode(Opcodes.AASTORE));
      }
    }
    return code;
  }

  /** Moves the operands off the stack before {@code probes} and back after, if any was read. */
  InsnList spillAround(InsnList probes) {
    if (isUsed) {
      for (int index = 0; index < types.size(); index++) {
        int storeOpcode = types.get(index).getOpcode(Opcodes.ISTORE);
        probes.insert(new VarInsnNode(storeOpcode, variableIndexes.get(index)));
        probes.add(loadOperands(index));
      }
      method.maxLocals = Math.max(method.maxLocals, endIndex);
    }
    return probes;
  }
}
