package io.gridcast.storage.file;

/**
 * Where a node's record is in the node file.
 *
 * @param checksum the CRC-32 of the node, computed when it matched its digest
 */
public record Extent(int firstSector, int nodeBytes, int checksum) {}
