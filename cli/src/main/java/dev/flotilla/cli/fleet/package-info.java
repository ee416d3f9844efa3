/** The operator's commands, which set a fleet up, change it and watch it. */
package dev.flotilla.cli.fleet;
