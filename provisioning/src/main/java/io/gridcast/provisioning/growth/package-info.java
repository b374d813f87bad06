/** Adds groups to a running deployment, and moves them between shards. */
package io.gridcast.provisioning.growth;
