/**
 * Runs a tenant's SQL. A {@link dev.flotilla.session.Session} is one Hrana stream on one SQLite
 * connection, whose pages come from a {@link dev.flotilla.session.Backing}. This package holds the
 * rules: what SQL may do, how much it may use, and what counts as a write.
 */
package dev.flotilla.session;
