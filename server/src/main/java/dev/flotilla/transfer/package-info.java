/**
 * Whole databases on their way in and out, as SQLite files or as SQL dumps. An edge does this work
 * on scratch files and threads of its own, so a shard sees only checked pages and snapshot reads.
 */
package dev.flotilla.transfer;
