/**
 * Runs a tenant's SQL. A {@link dev.flotilla.sql.pipeline.Session} is one Hrana stream on one
 * SQLite connection, whose pages come from a {@link dev.flotilla.sql.connection.Backing}. These
 * packages hold the rules: what SQL may do, how much it may use, and what counts as a write.
 */
package dev.flotilla.sql;
