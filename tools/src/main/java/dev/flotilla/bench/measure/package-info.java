/** Waits, counts and costs: of requests, nodes, the central store and the generator itself. */
package dev.flotilla.bench.measure;
