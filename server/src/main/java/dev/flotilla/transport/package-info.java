/**
 * Messages between nodes. {@link dev.flotilla.transport.Network} is the contract, and {@link
 * dev.flotilla.transport.NettyNetwork} keeps it over TCP: a node dials one {@code Link} for each
 * peer and lane, and answers on the {@code Inbound} connections that its peers have dialled. Its
 * other loops have {@code QueryLink}s to the peers that they need often.
 */
package dev.flotilla.transport;
