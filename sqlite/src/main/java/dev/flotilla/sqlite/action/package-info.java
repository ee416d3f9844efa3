/** What statements do to tables, as SQLite's authorizer and update hook report it. */
package dev.flotilla.sqlite.action;
