/** How a replica learns, commits and reports its cell's placement. */
package io.gridcast.replica.placement;
