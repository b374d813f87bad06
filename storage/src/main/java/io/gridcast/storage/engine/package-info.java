/**
 * Runs the LSM trees of a shard's groups behind {@link io.gridcast.storage.ShardStore}. {@link
 * io.gridcast.storage.transfer.LsmService} assembles it.
 *
 * <p>The ordering thread owns the memtables and reads an immutable snapshot. The transfer thread
 * owns the manifests, and decides what to write, merge, fetch and delete. Workers do that I/O. The
 * three pass messages and never wait for each other, so one simulated thread can run them all.
 *
 * <p>A file is deleted once no checkpoint, snapshot or step needs it. A failed write and a damaged
 * block end the incarnation. The next one verifies its files, and fetches the pieces that it lacks.
 */
package io.gridcast.storage.engine;
