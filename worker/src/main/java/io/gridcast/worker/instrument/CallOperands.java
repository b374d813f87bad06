package io.gridcast.worker.instrument;

import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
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

  Type getType(int index) {
    return types.get(index);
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

  /** Replaces an operand with the value that {@code code} pushes. */
  InsnList replaceOperand(int index, InsnList code) {
    isUsed = true;
    code.add(
        new VarInsnNode(types.get(index).getOpcode(Opcodes.ISTORE), variableIndexes.get(index)));
    return code;
  }

  /** Pushes an array of the operands, which must be references. */
  InsnList createArray() {
    InsnList code = new InsnList();
    code.add(new LdcInsnNode(types.size()));
    code.add(new TypeInsnNode(Opcodes.ANEWARRAY, "java/lang/Object"));
    for (int index = 0; index < types.size(); index++) {
      code.add(new InsnNode(Opcodes.DUP));
      code.add(new LdcInsnNode(index));
      code.add(loadOperands(index));
      code.add(new InsnNode(Opcodes.AASTORE));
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
