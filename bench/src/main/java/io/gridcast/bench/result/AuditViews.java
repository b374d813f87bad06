package io.gridcast.bench.result;

import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.api.Member;

/** Reads the views in an audit log. */
public final class AuditViews {
  private AuditViews() {}

  /** Returns the state that the slot of a {@code VIEW} event has from then on. */
  public static Member.State parseState(AuditEvent event) {
    return Member.State.valueOf(event.reason().split(":", -1)[0]);
  }
}
