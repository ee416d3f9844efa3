/** The realistic loads, on three sites with cores of their own: what {@code bin/load} runs. */
package dev.flotilla.bench.hosts;
