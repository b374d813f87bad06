/** A replica's part in the export of a group's state, and in the adoption of one. */
package io.gridcast.replica.backup;
