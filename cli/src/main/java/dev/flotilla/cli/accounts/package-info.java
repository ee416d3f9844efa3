/** The commands for organizations, groups, databases, tokens and usage. */
package dev.flotilla.cli.accounts;
