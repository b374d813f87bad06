/** Backs a running deployment up and restores it, with an administrator's bundle. */
package io.gridcast.provisioning.backup;
