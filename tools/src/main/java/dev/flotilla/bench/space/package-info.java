/** What branches cost, and whether space comes back, each measured in one account. */
package dev.flotilla.bench.space;
