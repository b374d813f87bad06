/**
 * Immutable files that are named by their digests. This package verifies, copies and caches them,
 * and knows nothing of their content.
 *
 * <p>A file is its content, in blocks of 4 KiB, and then the SHA-256 digest of each block. The
 * file's digest is that of this list, and its name is {@code state-GROUP-DIGEST}. The content ends
 * with a trailer and the trailer's length, a big-endian int. The list and the trailer stay in
 * memory. A piece is 512 KiB of content, and can be verified alone once the list is known.
 *
 * <p>A file is written under a name that ends in {@code .new}, or in {@code .part} if it is
 * imported. It is then synced and renamed, and never opened for writing again. No name is trusted:
 * a process hashes each file that neither it has written nor its host has hashed.
 *
 * <p>New files of at most one piece that are published together are the members of one file {@code
 * state-pack-DIGEST}, which starts with a {@link io.gridcast.storage.blockfile.PackIndex}.
 */
package io.gridcast.storage.blockfile;
