/**
 * The cores that serve accepted links beside the ordering thread, and that thread's proxies of the
 * links. They have no I/O, thread or clock, so the simulator runs them too.
 */
package io.gridcast.replica.io;
