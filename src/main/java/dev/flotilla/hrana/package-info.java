/**
 * The encodings of Hrana, libSQL's query protocol. They turn a client's bytes into the model that
 * edges and hosts share, and back. They keep no state and are safe on any thread.
 */
package dev.flotilla.hrana;
