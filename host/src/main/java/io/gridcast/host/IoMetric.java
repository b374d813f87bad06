package io.gridcast.host;

/** A rate that the I/O controller can limit. */
enum IoMetric {
  READ_BYTES("read_bps", "rbps", 32 << 20),
  WRITE_BYTES("write_bps", "wbps", 32 << 20),
  READ_OPERATIONS("read_iops", "riops", 2000),
  WRITE_OPERATIONS("write_iops", "wiops", 2000);

  final String version1File;
  final String version2Key;

  /** The rate per second below which a replica is never throttled. */
  final long guaranteedRate;

  IoMetric(String version1Key, String version2Key, long guaranteedRate) {
    this.version1File = "blkio.throttle." + version1Key + "_device";
    this.version2Key = version2Key;
    this.guaranteedRate = guaranteedRate;
  }

  boolean isRead() {
    return this == READ_BYTES || this == READ_OPERATIONS;
  }
}
