/** Analyses of the bytecode programs into which SQLite compiles statements. */
package dev.flotilla.sqlite.program;
