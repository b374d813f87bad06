/** The messages by which an administrator copies a group's state out of a shard, or into one. */
package io.gridcast.protocol.transfer;
