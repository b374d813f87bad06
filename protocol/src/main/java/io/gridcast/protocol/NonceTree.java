package io.gridcast.protocol;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A Merkle tree that lets one wormhole signature answer the nonces of many clients. */
public final class NonceTree {
  public static final int MAX_DEPTH = 16;

  private final List<List<Digest>> levels = new ArrayList<>();

  public NonceTree(List<Digest> nonces) {
    List<Digest> level = nonces.isEmpty() ? List.of(Digest.ZERO) : List.copyOf(nonces);
    levels.add(level);
    while (level.size() > 1) {
      List<Digest> parents = new ArrayList<>();
      for (int index = 0; index < level.size(); index += 2) {
        parents.add(hashPair(level.get(index), getSibling(level, index)));
      }
      level = parents;
      levels.add(level);
    }
  }

  public Digest getRoot() {
    return levels.get(levels.size() - 1).get(0);
  }

  /** Returns the siblings on the path from the nonce at {@code index} to the root. */
  public List<Digest> getProof(int index) {
    List<Digest> proof = new ArrayList<>();
    for (int depth = 0; depth < levels.size() - 1; depth++) {
      proof.add(getSibling(levels.get(depth), index >> depth));
    }
    return proof;
  }

  /** Returns the root that {@code proof} leads to. That root cannot predate {@code nonce}. */
  public static Digest computeRoot(Digest nonce, List<Digest> proof) {
    Digest root = nonce;
    for (Digest sibling : proof) {
      root = hashPair(root, sibling);
    }
    return root;
  }

  private static Digest getSibling(List<Digest> level, int index) {
    return (index ^ 1) < level.size() ? level.get(index ^ 1) : Digest.ZERO;
  }

  /** Sorts the pair, so that a proof needs no directions. */
  private static Digest hashPair(Digest first, Digest second) {
    boolean isSorted = Arrays.compare(first.encode(), second.encode()) <= 0;
    return Digest.compute(
        new Encoder(2 * Digest.BYTES)
            .put(isSorted ? first : second)
            .put(isSorted ? second : first)
            .toBytes());
  }
}
