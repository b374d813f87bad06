package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import org.jspecify.annotations.Nullable;

/** A log entry, and the client whose message it is, if any. */
public record Origin(
    long logIndex, long timestampMicros, long epochMicros, @Nullable ClientId sender) {}
