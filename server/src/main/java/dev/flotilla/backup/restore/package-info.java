/** Restores a database, a shard or a fleet from a backup. */
package dev.flotilla.backup.restore;
