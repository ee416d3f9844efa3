/**
 * The encodings of Hrana, libSQL's query protocol. They turn a client's bytes into the protobuf
 * that hosts read, and the protobuf that hosts write into what the client expects.
 */
package dev.flotilla.hrana;
