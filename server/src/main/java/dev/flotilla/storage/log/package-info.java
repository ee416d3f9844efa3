/**
 * A store on any files and tables: its log, the changes that the tables lack, checkpoints and
 * recovery.
 */
package dev.flotilla.storage.log;
