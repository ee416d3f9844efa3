/** What commands print and ask: tables, sizes, progress and prompts. */
package dev.flotilla.cli.terminal;
