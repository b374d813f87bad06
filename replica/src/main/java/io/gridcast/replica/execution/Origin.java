package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import org.jspecify.annotations.Nullable;

/** The entry that is being applied, and the client whose message it is, if any. */
record Origin(long logIndex, long timestampMicros, long epochMicros, @Nullable ClientId sender) {}
