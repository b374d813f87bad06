package io.gridcast.upgrade;

/** An earlier release whose data can be converted, oldest first. It depends on the JDK alone. */
enum Release {
  V0_1_0("0.1.0", 2, 512 << 10),
  V0_2_0("0.2.0", 3, 64 << 20),
  V0_3_0("0.3.0", 4, 64 << 20),
  /** Also commit 165f9e50, which has the same formats and version number. */
  V0_4_0("0.4.0", 5, 8 << 20);

  /** The version of both its cell log and its replicated state. */
  final int formatVersion;

  /** The stack of the thread on which its replicas called the application. */
  final int stackBytes;

  private final String number;

  Release(String number, int formatVersion, int stackBytes) {
    this.number = number;
    this.formatVersion = formatVersion;
    this.stackBytes = stackBytes;
  }

  /** Returns whether its logs and replicas are those of shards, and not of single groups. */
  boolean hasShards() {
    return compareTo(V0_4_0) >= 0;
  }

  @Override
  public String toString() {
    return number;
  }
}
