package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;

/**
 * The ids of the roster entries in which the administrator records facts about a console. Each is
 * the id of an administrator that has no bundle.
 */
public final class ConsoleMarkers {
  /** The ids have room for the markers of consoles with a lower index. */
  public static final int CONSOLE_INDEX_LIMIT = 500_000_000;

  /** The administrator index of the first console's first marker. */
  public static final int FIRST_INDEX = 2_000_000;

  private static final int IDS_PER_CONSOLE = 4;

  private ConsoleMarkers() {}

  /** Its {@code isProvisioned} says whether the console is read-only from its generation on. */
  public static ClientId getReadOnlyId(ClientId console) {
    return getConsoleId(console, 0);
  }

  /**
   * Its generation is one above the highest that the groups had before the console's last
   * consecutive rotations.
   */
  public static ClientId getRotationStartId(ClientId console) {
    return getConsoleId(console, 1);
  }

  /** Has the generation of the console's last rotation. */
  public static ClientId getRotationEndId(ClientId console) {
    return getConsoleId(console, 2);
  }

  private static ClientId getConsoleId(ClientId console, int offset) {
    return new ClientId(
        Role.ADMINISTRATOR,
        FIRST_INDEX + IDS_PER_CONSOLE * (console.index() % CONSOLE_INDEX_LIMIT) + offset);
  }
}
