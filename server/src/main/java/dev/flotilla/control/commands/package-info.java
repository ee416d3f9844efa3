/**
 * Decides the management calls about accounts, groups, databases and moves. Each is checked against
 * the sequencer's map, and then refused or turned into catalog entries.
 */
package dev.flotilla.control.commands;
