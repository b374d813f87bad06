package io.gridcast.bench.result;

import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;

/** Reads the views in an audit log. */
public final class AuditViews {
  private AuditViews() {}

  /** Returns whether {@code event} has a view number of its own. */
  public static boolean isView(AuditEvent event) {
    return event.type() == AuditEvent.Type.VIEW || event.type() == AuditEvent.Type.SUCCESSOR;
  }

  /** Returns the view that follows {@code view}. It has no keys. */
  public static View applyEvent(View view, AuditEvent event) {
    Member.State state = parseState(event);
    int slot = event.slot();
    boolean namesSuccessor = event.type() == AuditEvent.Type.SUCCESSOR;
    boolean isPromotion =
        view.hasSuccessor(slot) && view.successors().get(slot).incarnation() == event.incarnation();
    int endpoint = view.slots().get(slot).endpoint();
    Member member =
        new Member(
            state,
            event.incarnation(),
            VerificationKey.NONE,
            namesSuccessor || isPromotion ? 1 - endpoint : endpoint);
    return namesSuccessor
        ? view.replaceSuccessor(slot, state == Member.State.DOWN ? Member.NONE : member)
        : view.replaceSlot(slot, member);
  }

  /** Returns the state that the incarnation that a view names has from then on. */
  public static Member.State parseState(AuditEvent event) {
    return Member.State.valueOf(event.reason().split(":", -1)[0]);
  }
}
