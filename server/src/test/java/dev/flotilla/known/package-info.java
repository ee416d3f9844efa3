/** The mark on the tests of bugs that are still open. */
package dev.flotilla.known;
