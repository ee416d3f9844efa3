/** Keeps the backup up with the logs that this node leads. */
package dev.flotilla.backup.upload;
