/** The connections to the replicas of a shard, and their estimates. */
package io.gridcast.client.internal.link;
