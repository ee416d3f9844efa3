package dev.flotilla.transport;

import dev.flotilla.runtime.NettyLoop;

/** What all the connections of one node share. */
record Endpoint(NettyLoop loop, Handshake handshake, Handlers handlers, int maxMessageBytes) {
  /** A connection with more than this waiting for its socket takes no more messages. */
  static final long MAX_BACKLOG_BYTES = 64 << 20;
}
