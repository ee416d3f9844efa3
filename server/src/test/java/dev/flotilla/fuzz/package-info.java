/** What the fuzzers share. Each of them is a test named {@code *FuzzTest}, beside its subject. */
package dev.flotilla.fuzz;
