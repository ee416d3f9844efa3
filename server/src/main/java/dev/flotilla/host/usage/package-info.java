/** What a leader measures: the rows to bill, the load, and slow statements. */
package dev.flotilla.host.usage;
