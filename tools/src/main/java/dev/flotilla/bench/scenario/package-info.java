/** Experiments on a cluster on this machine, each of which answers one question. */
package dev.flotilla.bench.scenario;
