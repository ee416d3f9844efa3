/** The realistic loads, on three hosts of one core each: what {@code bin/load} runs. */
package dev.flotilla.bench.hosts;
