/** The checker's calls to a cluster's edges, in each of the protocols. */
package dev.flotilla.check.call;
