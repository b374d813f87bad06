package io.gridcast.upgrade.jar;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Restores the method references that a released instrumenter redirected to bridge methods. */
final class BridgeRemover {
  private static final String BRIDGE_PREFIX = "gridcast$bridge$";

  private BridgeRemover() {}

  static void removeBridges(ClassNode type) {
    Map<String, Handle> targets = new HashMap<>();
    for (MethodNode method : List.copyOf(type.methods)) {
      if (method.name.startsWith(BRIDGE_PREFIX)) {
        targets.put(method.name, removeBridge(type, method));
      }
    }
    for (MethodNode method : type.methods) {
      for (AbstractInsnNode instruction : method.instructions) {
        if (instruction instanceof InvokeDynamicInsnNode call
            && call.bsmArgs.length > 1
            && call.bsmArgs[1] instanceof Handle handle) {
          call.bsmArgs[1] = targets.getOrDefault(handle.getName(), handle);
        }
      }
    }
  }

  /**
   * Returns the bridge's target. A bridge with a lasting substitution stays, under a name that the
   * present instrumenter does not generate.
   */
  private static Handle removeBridge(ClassNode type, MethodNode bridge) {
    List<AbstractInsnNode> operations =
        Stream.of(bridge.instructions.toArray())
            .filter(node -> node instanceof MethodInsnNode || node.getOpcode() == Opcodes.LDC)
            .toList();
    if (operations.size() == 1 && operations.get(0) instanceof MethodInsnNode call) {
      type.methods.remove(bridge);
      int tag =
          switch (call.getOpcode()) {
            case Opcodes.INVOKESTATIC -> Opcodes.H_INVOKESTATIC;
            case Opcodes.INVOKESPECIAL -> Opcodes.H_NEWINVOKESPECIAL;
            case Opcodes.INVOKEINTERFACE -> Opcodes.H_INVOKEINTERFACE;
            default -> Opcodes.H_INVOKEVIRTUAL;
          };
      return new Handle(tag, call.owner, call.name, call.desc, call.itf);
    }
    bridge.name = bridge.name.replace(BRIDGE_PREFIX, "gridcast$substitution$");
    boolean isInterface = (type.access & Opcodes.ACC_INTERFACE) != 0;
    return new Handle(Opcodes.H_INVOKESTATIC, type.name, bridge.name, bridge.desc, isInterface);
  }
}
