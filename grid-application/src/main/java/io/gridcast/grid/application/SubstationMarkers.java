package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.api.Enrollment;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Role;
import io.gridcast.api.StateReader;
import java.util.Objects;

/**
 * The roster entries which state that a revoked substation was assigned to another group. A roster
 * never deletes an entry, and a substation that is only revoked can still be read and tagged.
 */
public final class SubstationMarkers {
  /** Substations with a lower index have a marker. The ids end below those of other markers. */
  public static final int SUBSTATION_INDEX_LIMIT = 990_000;

  private static final int FIRST_INDEX = 1_000;
  private static final ClientId UNUSED_ID = new ClientId(Role.ADMINISTRATOR, FIRST_INDEX - 1);

  private SubstationMarkers() {}

  /** Its {@code isProvisioned} counts at any generation, since a restore may reset that to 0. */
  public static ClientId getReassignmentId(ClientId substation) {
    int index = Objects.checkIndex(substation.index(), SUBSTATION_INDEX_LIMIT);
    return new ClientId(Role.ADMINISTRATOR, FIRST_INDEX + index);
  }

  /** Throws {@link RejectedMessageException} unless this group holds {@code substation}. */
  static void requireSubstation(StateReader state, int substation) {
    ClientId client = ClientId.ofSubstation(substation);
    Enrollment enrollment = state.getEnrollment(client);
    if (enrollment == Enrollment.UNKNOWN) {
      state.requireKnownClient(client);
    } else if (enrollment == Enrollment.REVOKED && isReassigned(state, client)) {
      throw new RejectedMessageException(
          client + " is not provisioned in this group: it was assigned to another group");
    }
  }

  private static boolean isReassigned(StateReader state, ClientId substation) {
    return substation.index() < SUBSTATION_INDEX_LIMIT
        && state.getEnrollment(getReassignmentId(substation)) == Enrollment.PROVISIONED
        // Until a group has its first roster, it reports every id as provisioned.
        && state.getEnrollment(UNUSED_ID) == Enrollment.UNKNOWN;
  }
}
