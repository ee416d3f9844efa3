/** A leader's part in live updates and embedded replicas. */
package dev.flotilla.host.live;
