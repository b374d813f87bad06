/** The verified view of a shard, its lease and the agreed time. */
package io.gridcast.client.internal.lease;
