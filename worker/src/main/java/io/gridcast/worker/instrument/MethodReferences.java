package io.gridcast.worker.instrument;

import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Turns a reference such as {@code System::nanoTime} into a method whose call can take a probe. */
final class MethodReferences {
  /** The index of the implementation among the arguments of both bootstrap methods. */
  private static final int HANDLE_INDEX = 1;

  private MethodReferences() {}

  static void addBridges(ClassNode type, JarClasses classes) {
    InsnList restorations = new InsnList();
    for (MethodNode method : List.copyOf(type.methods)) {
      for (AbstractInsnNode instruction : method.instructions) {
        if (instruction instanceof InvokeDynamicInsnNode call
            && call.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")
            && call.bsmArgs[HANDLE_INDEX] instanceof Handle handle) {
          ExternalMethod target =
              classes.findExternalMethod(handle.getOwner(), handle.getName(), handle.getDesc());
          if (target != null && target.isInJdk() && handle.getTag() != Opcodes.H_INVOKESPECIAL) {
            Handle bridge = addBridge(type, handle, Type.getArgumentTypes(call.desc));
            call.bsmArgs[HANDLE_INDEX] = bridge;
            if (call.bsm.getName().equals("altMetafactory")) { // It may be serializable.
              restorations.add(restoreReference(bridge, handle));
            }
          }
        }
      }
    }
    for (MethodNode method : type.methods) {
      if (method.name.equals("$deserializeLambda$")) {
        method.instructions.insert(restorations);
      }
    }
  }

  /**
   * A serialized reference names {@code bridge}, but the compiler's code expects {@code target}.
   */
  private static InsnList restoreReference(Handle bridge, Handle target) {
    InsnList code = new InsnList();
    code.add(new VarInsnNode(Opcodes.ALOAD, 0));
    code.add(new LdcInsnNode(Type.getObjectType(bridge.getOwner())));
    code.add(new LdcInsnNode(bridge.getName()));
    code.add(new LdcInsnNode(target.getTag()));
    code.add(new LdcInsnNode(target.getOwner()));
    code.add(new LdcInsnNode(target.getName()));
    code.add(new LdcInsnNode(target.getDesc()));
    code.add(Instructions.callProbe("restoreMethodReference"));
    code.add(new VarInsnNode(Opcodes.ASTORE, 0));
    return code;
  }

  private static Handle addBridge(ClassNode type, Handle target, Type[] capturedTypes) {
    int opcode =
        switch (target.getTag()) {
          case Opcodes.H_INVOKESTATIC -> Opcodes.INVOKESTATIC;
          case Opcodes.H_NEWINVOKESPECIAL -> Opcodes.INVOKESPECIAL;
          case Opcodes.H_INVOKEINTERFACE -> Opcodes.INVOKEINTERFACE;
          default -> Opcodes.INVOKEVIRTUAL;
        };
    boolean isConstructor = opcode == Opcodes.INVOKESPECIAL;
    Type owner = Type.getObjectType(target.getOwner());
    Type result = isConstructor ? owner : Type.getReturnType(target.getDesc());
    List<Type> parameters = new ArrayList<>(List.of(Type.getArgumentTypes(target.getDesc())));
    if (!isConstructor && opcode != Opcodes.INVOKESTATIC) {
      // A captured receiver must have exactly the type of the static method's parameter.
      parameters.add(0, capturedTypes.length > 0 ? capturedTypes[0] : owner);
    }
    MethodNode bridge =
        new MethodNode(
            Opcodes.ACC_PRIVATE | Opcodes.ACC_STATIC | Opcodes.ACC_SYNTHETIC,
            "gridcast$bridge$" + type.methods.size(),
            Type.getMethodDescriptor(result, parameters.toArray(Type[]::new)),
            null,
            null);
    if (isConstructor) {
      bridge.visitTypeInsn(Opcodes.NEW, target.getOwner());
      bridge.visitInsn(Opcodes.DUP);
    }
    for (Type parameter : parameters) {
      bridge.visitVarInsn(parameter.getOpcode(Opcodes.ILOAD), bridge.maxLocals);
      bridge.maxLocals += parameter.getSize();
    }
    bridge.visitMethodInsn(
        opcode, target.getOwner(), target.getName(), target.getDesc(), target.isInterface());
    bridge.visitInsn(result.getOpcode(Opcodes.IRETURN));
    type.methods.add(bridge);
    boolean isInterface = (type.access & Opcodes.ACC_INTERFACE) != 0;
    return new Handle(Opcodes.H_INVOKESTATIC, type.name, bridge.name, bridge.desc, isInterface);
  }
}
