/**
 * The fault harness. It runs a fleet of real processes and a real PostgreSQL on one machine, breaks
 * them on a seeded schedule while the checker's workload runs, and has the record judged. It needs
 * no privileges: links go through proxies, and disks and clocks through a preloaded library.
 */
package dev.flotilla.faults;
