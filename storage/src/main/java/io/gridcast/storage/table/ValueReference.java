package io.gridcast.storage.table;

import io.gridcast.base.Digest;

/** Where a large value is: in the table that first stored it, or that a merge copied it to. */
public record ValueReference(Digest file, int position, int length) {}
