/**
 * The deterministic LSM tree, without threads or a clock. Its measurements are in
 * journal/lsm-store.md.
 *
 * <p>A {@link io.gridcast.storage.lsm.Manifest} lists a group's runs of tables, newest first. It is
 * the trailer of a block file, whose digest is the group's root. A checkpoint adds a run. The
 * {@link io.gridcast.storage.lsm.MergePolicy} starts merges, which the manifest also holds, so a
 * replica that restores it knows the open step. A step writes about one table, and its {@link
 * io.gridcast.storage.lsm.CompactionRecord} gives the next manifest. Every constant and every byte
 * that is written here affects the root.
 *
 * <p>A merge leaves large values in their file, which the manifest then lists with its live bytes,
 * unless that file is small or a third of it is garbage.
 */
package io.gridcast.storage.lsm;
