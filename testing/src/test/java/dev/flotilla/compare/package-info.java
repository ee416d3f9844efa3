/** {@code bin/compare}: one workload on Flotilla and on its peers, on the same cores. */
package dev.flotilla.compare;
