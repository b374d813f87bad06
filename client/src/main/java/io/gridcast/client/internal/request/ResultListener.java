package io.gridcast.client.internal.request;

import io.gridcast.client.GridcastException;
import io.gridcast.client.Result;

/** Receives exactly one call for a message that was submitted to a {@link ClientCore}. */
public interface ResultListener {
  void onResult(Result result);

  void onFailure(GridcastException failure);
}
