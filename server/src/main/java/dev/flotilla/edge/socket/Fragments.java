package dev.flotilla.edge.socket;

import dev.flotilla.runtime.Failure.Code;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;

/**
 * Joins a message's fragments, of which there may not be too many: Netty copies all that it has
 * gathered after every 1,024, so a long message in tiny ones would keep the loop for minutes.
 */
final class Fragments extends WebSocketFrameAggregator {
  private static final int MAX_FRAGMENTS = 16_384;

  private int count;

  Fragments(int maxBytes) {
    super(maxBytes);
  }

  @Override
  protected WebSocketFrame beginAggregation(WebSocketFrame start, ByteBuf content)
      throws Exception {
    count = 1;
    return super.beginAggregation(start, content);
  }

  @Override
  protected void aggregate(WebSocketFrame message, ContinuationWebSocketFrame fragment) {
    if (++count > MAX_FRAGMENTS) {
      throw Code.TOO_LARGE.because("a message can have " + MAX_FRAGMENTS + " fragments");
    }
  }
}
