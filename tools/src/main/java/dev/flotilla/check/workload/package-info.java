/**
 * The clients of a run. Each is plain blocking code on a virtual thread, and every request goes
 * through {@link dev.flotilla.check.call.Edges}, which times it for the record.
 */
package dev.flotilla.check.workload;
