/** A fleet's load, offered by one process beside each site, and the merging of their records. */
package dev.flotilla.bench.site;
