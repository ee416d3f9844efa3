/**
 * The central store: the catalog's log in PostgreSQL or a SQLite file, and the queue through which
 * the loop reaches it. Only the epoch that has claimed the store can write to it.
 */
package dev.flotilla.control.store;
