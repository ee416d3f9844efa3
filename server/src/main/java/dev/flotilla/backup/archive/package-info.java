/** The layout of a backup, and how it is read and checked. */
package dev.flotilla.backup.archive;
