/**
 * Continuous backups, and restores from them. The backup of a shard, or of the catalog, is its
 * committed log over snapshots of its state. Everything here blocks, on threads of its own, and
 * visits the node's loop only for short steps.
 */
package dev.flotilla.backup;
