/**
 * The record of a run: what clients asked and were told, and which faults were in force. Both are
 * files of JSON lines, with times in microseconds since the Unix epoch.
 */
package dev.flotilla.check.history;
