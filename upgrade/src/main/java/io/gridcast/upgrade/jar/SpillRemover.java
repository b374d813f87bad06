package io.gridcast.upgrade.jar;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Removes the stores and reloads through which probes read a call's operands. They would count
 * toward the JVM's limit on a method's size, and toward its call depth.
 */
final class SpillRemover {
  private SpillRemover() {}

  static void removeSpills(MethodNode method) {
    Set<VarInsnNode> candidates = new HashSet<>();
    method.instructions.forEach(instruction -> addNestedPairs(instruction, candidates));
    int firstSpillIndex = 0;
    for (LocalVariableNode variable :
        Objects.requireNonNullElse(method.localVariables, List.<LocalVariableNode>of())) {
      firstSpillIndex = Math.max(firstSpillIndex, variable.index + 1);
    }
    for (AbstractInsnNode instruction : method.instructions) {
      if (!candidates.contains(instruction)) {
        firstSpillIndex = Math.max(firstSpillIndex, getVariableLimit(instruction));
      }
    }
    for (VarInsnNode access : candidates) {
      if (access.var >= firstSpillIndex) {
        method.instructions.remove(access);
      }
    }
  }

  /** Adds the instructions of {@code STORE b, STORE a, LOAD a, LOAD b} around {@code lastStore}. */
  private static void addNestedPairs(AbstractInsnNode lastStore, Set<VarInsnNode> candidates) {
    AbstractInsnNode before = lastStore;
    AbstractInsnNode after = lastStore.getNext();
    int innerIndex = -1;
    while (before instanceof VarInsnNode store
        && after instanceof VarInsnNode load
        && store.getOpcode() - Opcodes.ISTORE == load.getOpcode() - Opcodes.ILOAD
        && store.var == load.var
        && store.var > innerIndex) {
      candidates.addAll(List.of(store, load));
      innerIndex = store.var;
      before = store.getPrevious();
      after = load.getNext();
    }
  }

  /** Returns an index above each variable that {@code instruction} accesses or declares. */
  private static int getVariableLimit(AbstractInsnNode instruction) {
    if (instruction instanceof FrameNode frame) {
      return frame.local.size()
          + Collections.frequency(frame.local, Opcodes.LONG)
          + Collections.frequency(frame.local, Opcodes.DOUBLE);
    } else if (instruction instanceof IincInsnNode increment) {
      return increment.var + 1;
    }
    return instruction instanceof VarInsnNode access ? access.var + 1 : 0;
  }
}
