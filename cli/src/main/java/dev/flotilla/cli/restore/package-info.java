/** Reading backups, and restoring from them. */
package dev.flotilla.cli.restore;
