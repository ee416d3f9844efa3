/**
 * One judge for each promise. Every value is appended once, and every use of a name is numbered, so
 * the record itself gives the order of events: no judge searches, and each takes O(n log n) time.
 */
package dev.flotilla.check.judge;
