package io.gridcast.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs every target on its seeds, on the inputs of past findings, and on seeded mutations. */
class FuzzTargetsTest {
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final int[] BOUNDARY_VALUES = {
    0, 1, -1, 7, 256, 1 << 20, Integer.MAX_VALUE, Integer.MIN_VALUE
  };

  @ParameterizedTest
  @MethodSource("io.gridcast.fuzz.FuzzTargets#listTargets")
  void keepsItsPropertiesUnderMutation(FuzzTarget target) throws Exception {
    System.out.println("target=" + target + " seed=" + SEED);
    assertThat(target.seeds()).isNotEmpty();
    for (byte[] seed : target.seeds()) {
      if (!checkInput(target, seed)) {
        target.body().processInput(seed); // Throws the reason why a valid input was refused.
      }
    }
    Path findings = Path.of("src/test/findings", target.name());
    try (Stream<Path> files = Files.exists(findings) ? Files.list(findings) : Stream.empty()) {
      for (Path file : files.toList()) {
        checkInput(target, Files.readAllBytes(file));
      }
    }
    Random random = new Random(SEED);
    int mutationCount =
        target.baseAllocationBytes() == FuzzTarget.PARSER_ALLOCATION_BYTES ? 2000 : 100;
    for (int index = 0; index < mutationCount; index++) {
      byte[] input = target.seeds().get(random.nextInt(target.seeds().size()));
      do {
        input = mutateInput(input, random);
      } while (random.nextBoolean());
      checkInput(target, input);
    }
  }

  @Test
  void replicaScriptReachesExecutionFromClientAndPeer() {
    assertThat(ReplicaScript.runScript(ReplicaScript.createSeed(List.of()))).isEqualTo(2);
  }

  @Test
  void harnessReportsEachViolatedProperty() {
    List<byte[]> retained = new ArrayList<>();
    assertThatThrownBy(
            () ->
                FuzzTarget.create("allocation", List.of(), input -> retained.add(new byte[1 << 20]))
                    .checkInput(new byte[1]))
        .hasMessageContaining("exceeds maxBytes");
    assertThat(retained).isNotEmpty();
    assertThatThrownBy(
            () ->
                FuzzTarget.createCanonical(
                        "exception", Digest.class, input -> new Digest(input[1], 0, 0, 0))
                    .checkInput(new byte[1]))
        .isInstanceOf(ArrayIndexOutOfBoundsException.class);
    assertThatThrownBy(
            () ->
                FuzzTarget.createCanonical("encoding", Digest.class, input -> Digest.ZERO)
                    .checkInput(new byte[1]))
        .hasMessageContaining("encodes to");
  }

  private static boolean checkInput(FuzzTarget target, byte[] input) {
    try {
      return target.checkInput(input);
    } catch (Exception | AssertionError e) {
      throw new AssertionError(
          "target=" + target + " seed=" + SEED + " inputHex=" + HexFormat.of().formatHex(input), e);
    }
  }

  private static byte[] mutateInput(byte[] original, Random random) {
    byte[] bytes =
        original.length < Integer.BYTES ? Arrays.copyOf(original, Integer.BYTES) : original.clone();
    int offset = random.nextInt(bytes.length);
    switch (random.nextInt(5)) {
      case 0 -> bytes[offset] = (byte) (bytes[offset] ^ (1 << random.nextInt(Byte.SIZE)));
      case 1 -> bytes[offset] = (byte) random.nextInt();
      case 2 ->
          ByteBuffer.wrap(bytes)
              .putInt(
                  Math.min(offset, bytes.length - Integer.BYTES),
                  BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)]);
      case 3 -> bytes = Arrays.copyOf(bytes, offset);
      default -> { // Repeats or deletes a range.
        int resumeOffset = random.nextInt(bytes.length);
        bytes =
            ByteBuffer.allocate(offset + bytes.length - resumeOffset)
                .put(bytes, 0, offset)
                .put(bytes, resumeOffset, bytes.length - resumeOffset)
                .array();
      }
    }
    return bytes;
  }
}
