package io.gridcast.gateway.outstation;

/** The cause octets that only an outstation sends. */
final class Causes {
  static final int CYCLIC = 1;
  static final int INTERROGATED = 20;
  static final int NEGATIVE_BIT = 0x40;
  static final int UNKNOWN_TYPE = 44 | NEGATIVE_BIT;
  static final int UNKNOWN_CAUSE = 45 | NEGATIVE_BIT;
  static final int UNKNOWN_COMMON_ADDRESS = 46 | NEGATIVE_BIT;
  static final int UNKNOWN_OBJECT_ADDRESS = 47 | NEGATIVE_BIT;

  private Causes() {}
}
