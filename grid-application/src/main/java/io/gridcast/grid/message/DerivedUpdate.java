package io.gridcast.grid.message;

import io.gridcast.base.MalformedDataException;

/** An event of the group stream that only the group creates. It refuses one from a client. */
public sealed interface DerivedUpdate extends GridUpdate<Void>
    permits ConnectionStatus, LateUpdate, PointListStatus {
  @Override
  default Void decodeResult(byte[] bytes) {
    throw new MalformedDataException("a derived update has no result");
  }
}
