/** Running nodes on this machine: one alone, or a local cluster. */
package dev.flotilla.cli.local;
