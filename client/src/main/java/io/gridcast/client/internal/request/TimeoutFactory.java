package io.gridcast.client.internal.request;

import io.gridcast.client.RequestTimeoutException;
import java.time.Duration;

/** Adds the present state of the client's links to the report of a timeout. */
@FunctionalInterface
public interface TimeoutFactory {
  RequestTimeoutException createException(
      Duration timeout, boolean wasSent, int answeredCount, boolean lacksWholeCopy);
}
