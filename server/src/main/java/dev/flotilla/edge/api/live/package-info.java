/** The URLs by which clients follow a database: live updates, and embedded replicas. */
package dev.flotilla.edge.api.live;
