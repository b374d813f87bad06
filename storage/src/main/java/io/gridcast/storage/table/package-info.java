/**
 * Tables: block files of rows in key order. Numbers are big-endian, with their bytes in
 * parentheses.
 *
 * <p>A row is its kind in the upper 2 bits of its key length (2), the key, and a payload: a value
 * of up to a quarter of a block, or a reference to a larger one, or nothing for a tombstone. A
 * reference is a file number (4), a position (4) and a length (4). A row block ends with the end
 * offset of each row (2), backwards, and the row count (2). Large values lie between row blocks.
 *
 * <p>The trailer is the version (1), the number of row blocks (4), and the lengths (4) of the
 * separators, the Bloom filter and the key fragments. For each row block follow its position (4)
 * and the end offsets (4) of its separator and its fragments. Then come those three sections, and
 * the digests of the other files to which rows refer. A merge into the oldest run writes no filter
 * and no fragments.
 */
package io.gridcast.storage.table;
