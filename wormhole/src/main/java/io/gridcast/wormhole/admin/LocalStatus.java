package io.gridcast.wormhole.admin;

import io.gridcast.base.Digest;
import java.util.List;

/**
 * This host's replica. {@code appliedIndex}, {@code historyDigest} and {@code counters} are the
 * replica's own word, and are untrusted.
 *
 * @param incarnation the running incarnation, or 0
 * @param counters the values of {@code CounterReport}, indexed by counter
 * @param controlBytes the shard's votes, reports and commands that this host has sent, in bytes
 * @param droppedCallCount calls that were outside a window or repeated
 */
public record LocalStatus(
    long incarnation,
    long appliedIndex,
    Digest historyDigest,
    List<Long> counters,
    long controlBytes,
    long droppedCallCount) {}
