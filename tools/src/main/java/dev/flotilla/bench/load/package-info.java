/** The traffic: its databases, its schedule, the threads that send it, and the audit after it. */
package dev.flotilla.bench.load;
