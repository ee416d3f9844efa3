/** Builds SQL text from names that come from outside. */
package dev.flotilla.sqlite.text;
