package dev.flotilla.bench.hosts;

import dev.flotilla.bench.load.Population;
import dev.flotilla.bench.load.Workers;
import dev.flotilla.bench.load.Workload;

/**
 * One part of a load. It has its own threads and connections, so that in the generator it waits for
 * no other part.
 */
record Traffic(Workers workers, Workload workload, Population population) {}
