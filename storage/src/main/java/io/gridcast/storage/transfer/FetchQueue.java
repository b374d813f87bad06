package io.gridcast.storage.transfer;

import io.gridcast.base.MalformedDataException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a {@link PeerFetcher} fetches, and in which frames. It belongs to the transfer thread. */
interface FetchQueue {
  /** The items of one request. */
  interface Fetch {
    List<? extends MissingItem> getItems();

    byte[] encodeRequest(int requestId);

    /** Reads a frame with a valid header, or throws {@link MalformedDataException}. */
    Response decodeResponse(byte[] buffer, int frameBytes);
  }

  /** An answer that has not been verified. */
  interface Response {
    boolean hasAllItems();

    /** Runs on a worker. Returns false, with nothing written, if the source sent wrong bytes. */
    boolean verifyAndStore();

    /** Marks each item as stored or as lacking at {@code slot}, and returns the new bytes. */
    long completeItems(int slot, long nowNanos);
  }

  int getMaxResponseBytes();

  /** Reads the header of an untrusted frame, or throws {@link MalformedDataException}. */
  int readRequestId(byte[] buffer, int frameBytes);

  boolean hasMissingItems();

  void forEachMissingItem(Consumer<MissingItem> action);

  /** Returns one request's worth of missing items, or null. */
  @Nullable Fetch selectFetch(Predicate<MissingItem> isEligible);
}
