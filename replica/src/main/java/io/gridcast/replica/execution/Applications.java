package io.gridcast.replica.execution;

import io.gridcast.api.StateMachine;
import io.gridcast.base.Digest;

/** The application versions of a replica's image. */
public interface Applications {
  /** Throws if the image lacks {@code version}, which ends the incarnation. */
  StateMachine getApplication(Digest version);
}
