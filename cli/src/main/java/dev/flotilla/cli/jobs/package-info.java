/** The commands that run SQL on many databases. */
package dev.flotilla.cli.jobs;
