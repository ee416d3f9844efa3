/** The commands that run SQL on one database, import it and export it. */
package dev.flotilla.cli.data;
