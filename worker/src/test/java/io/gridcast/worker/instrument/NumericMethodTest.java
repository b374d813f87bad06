package io.gridcast.worker.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/** Instruments a generated method with one array allocation and many double multiplications. */
class NumericMethodTest {
  /** HotSpot's {@code HugeMethodLimit}: a larger method is never compiled. */
  private static final int MAX_COMPILED_METHOD_BYTES = 8_000;

  @TempDir Path directory;

  @Test
  void keepsAMethodBelowTheCompilationLimit() throws IOException {
    int classFileBytes = instrumentGeneratedClass(2_500).length;

    assertThat(classFileBytes).isLessThan(MAX_COMPILED_METHOD_BYTES);
  }

  private byte[] instrumentGeneratedClass(int multiplicationCount) throws IOException {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    writer.visit(Opcodes.V17, Opcodes.ACC_PUBLIC, "Model", null, "java/lang/Object", null);
    MethodVisitor method =
        writer.visitMethod(Opcodes.ACC_STATIC, "evaluateModel", "(DI)D", null, null);
    method.visitVarInsn(Opcodes.ILOAD, 2);
    method.visitIntInsn(Opcodes.NEWARRAY, Opcodes.T_DOUBLE);
    method.visitInsn(Opcodes.POP);
    method.visitVarInsn(Opcodes.DLOAD, 0);
    for (int index = 0; index < multiplicationCount; index++) {
      method.visitVarInsn(Opcodes.DLOAD, 0);
      method.visitInsn(Opcodes.DMUL);
    }
    method.visitInsn(Opcodes.DRETURN);
    method.visitMaxs(0, 0);
    Path sourceJar = directory.resolve("source.jar");
    Path instrumentedJar = directory.resolve("instrumented.jar");
    Jars.writeEntries(Map.of("Model.class", writer.toByteArray()), sourceJar);
    JarInstrumenter.instrumentJar(sourceJar, instrumentedJar);
    return Objects.requireNonNull(Jars.readEntries(instrumentedJar).get("Model.class"));
  }
}
