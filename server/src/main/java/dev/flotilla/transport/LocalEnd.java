package dev.flotilla.transport;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.netty.NettyLoop;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What all the connections of one loop share.
 *
 * @param addedRoundTrips by the name of each peer whose distance is imitated
 * @param memory shared with the other loops
 * @param incoming holds the body of the frame that is being read
 * @param outgoing holds the body of the frame that is being written
 */
record LocalEnd(
    NettyLoop loop,
    Identity.@Nullable Tls tls,
    Handshake handshake,
    Handlers handlers,
    Map<String, Duration> addedRoundTrips,
    int maxMessageBytes,
    LinkMemory memory,
    Buffer incoming,
    Buffer outgoing) {
  /** A connection with more than this waiting for its socket turns messages away. */
  static final long MAX_BACKLOG_BYTES = 64 << 20;

  /** The same node, for the connections that are moved to another loop. */
  LocalEnd on(NettyLoop other, Handlers itsHandlers) {
    return new LocalEnd(
        other,
        tls,
        handshake,
        itsHandlers,
        Map.of(),
        maxMessageBytes,
        memory,
        new Buffer(),
        new Buffer());
  }
}
