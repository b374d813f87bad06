/** The protocol that moves a group between shards, without I/O. */
package io.gridcast.provisioning.move;
