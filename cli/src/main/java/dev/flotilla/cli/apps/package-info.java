/** The commands for those who build apps on a fleet. */
package dev.flotilla.cli.apps;
