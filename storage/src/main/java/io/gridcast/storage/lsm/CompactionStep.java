package io.gridcast.storage.lsm;

import io.gridcast.base.Digest;

/**
 * The next step of a merge. Its result is a function of {@code input} alone.
 *
 * @param id the digest of the encoding of {@code input}
 * @param input the merging run, the older runs and the value files; no checkpoint changes them
 */
public record CompactionStep(Digest id, Manifest input) {}
