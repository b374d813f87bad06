package io.gridcast.storage.transfer;

import io.gridcast.storage.LsmOptions;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The pieces that the imports of all groups lack, in the order in which they are asked for. */
final class PieceQueue implements FetchQueue {
  /** Another file is begun below this many pieces, which is twice what can be requested at once. */
  private static final int MIN_FETCHABLE_PIECES = 128;

  private final LsmOptions options;
  private final Set<MissingPiece> digestLists = new LinkedHashSet<>();
  private final Set<MissingPiece> pieces = new LinkedHashSet<>();

  PieceQueue(LsmOptions options) {
    this.options = options;
  }

  void addPiece(MissingPiece piece) {
    (piece.isDigestList() ? digestLists : pieces).add(piece);
  }

  void removePiece(MissingPiece piece) {
    (piece.isDigestList() ? digestLists : pieces).remove(piece);
  }

  @Override
  public int getMaxResponseBytes() {
    return PieceResponse.getMaxFrameBytes(options);
  }

  @Override
  public int readRequestId(byte[] buffer, int frameBytes) {
    return PieceResponse.readRequestId(buffer, frameBytes);
  }

  @Override
  public boolean hasMissingItems() {
    return !digestLists.isEmpty() || !pieces.isEmpty();
  }

  @Override
  public void forEachMissingItem(Consumer<MissingItem> action) {
    digestLists.forEach(action);
    pieces.forEach(action);
  }

  @Override
  public @Nullable Fetch selectFetch(Predicate<MissingItem> isEligible) {
    int fetchableCount = 0;
    for (MissingPiece piece : pieces) {
      fetchableCount += piece.isUnsupplied() ? 0 : 1;
    }
    MissingPiece digestList =
        fetchableCount < MIN_FETCHABLE_PIECES ? findFirst(digestLists, isEligible) : null;
    MissingPiece piece = findFirst(pieces, isEligible);
    return digestList == null || (digestList.isUnsupplied() && piece != null) ? piece : digestList;
  }

  /** What the peers have lacked comes last, so that retries cannot crowd out the other items. */
  private static @Nullable MissingPiece findFirst(
      Set<MissingPiece> candidates, Predicate<MissingItem> isEligible) {
    MissingPiece unsupplied = null;
    for (MissingPiece candidate : candidates) {
      if (isEligible.test(candidate)) {
        if (!candidate.isUnsupplied()) {
          return candidate;
        }
        unsupplied =
            unsupplied == null || candidate.wasRequestedBefore(unsupplied) ? candidate : unsupplied;
      }
    }
    return unsupplied;
  }
}
