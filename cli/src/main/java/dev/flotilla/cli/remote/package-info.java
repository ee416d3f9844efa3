/** How a command finds a fleet, and calls its public API. */
package dev.flotilla.cli.remote;
