/** An administrator's side of a backup and a restore, without threads or a clock. */
package io.gridcast.storage.backup;
