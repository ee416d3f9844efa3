/**
 * What a host knows of its disk: its room, whether peers hold the same data, and which databases
 * have crashed the host.
 */
package dev.flotilla.host.disk;
