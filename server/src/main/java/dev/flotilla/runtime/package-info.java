/**
 * The thread and the clocks that a node's protocol code runs on, and the failures that it reports.
 * This package depends on no other part of Flotilla.
 */
package dev.flotilla.runtime;
