package io.gridcast.host;

/** A subcommand that {@code gridcast} offers only while its jar is on the class path. */
public interface ToolCommand {}
