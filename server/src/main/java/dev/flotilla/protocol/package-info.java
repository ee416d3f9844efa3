/**
 * The calls that cross from one role to another, each with its number and its lane. A call that
 * stays within a role is declared in that role's own package.
 */
package dev.flotilla.protocol;
