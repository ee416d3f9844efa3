/** The bytes that embedded replicas are sent. */
package dev.flotilla.edge.sync;
