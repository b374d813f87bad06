/** The adoption, validation and import of snapshots, and the ownership of a group. */
package io.gridcast.replica.execution.snapshot;
