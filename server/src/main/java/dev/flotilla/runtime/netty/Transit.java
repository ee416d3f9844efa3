package dev.flotilla.runtime.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes a channel to another loop. Its old loop may read it once more before it lets go, so this is
 * its last handler meanwhile, and keeps what comes for the next one.
 */
public final class Transit extends ChannelInboundHandlerAdapter {
  private record Event(Object value, boolean isRead) {}

  private final List<Event> kept = new ArrayList<>(0);

  private Transit() {}

  /**
   * Call it on the channel's loop, once its last handler has been removed.
   *
   * @param onArrived adds the next one, on {@code target}. It does not run if the channel closes.
   */
  public static void move(Channel channel, NettyLoop target, Runnable onArrived) {
    Transit transit = new Transit();
    channel.pipeline().addLast(transit);
    target.adopt(
        channel,
        () -> {
          onArrived.run();
          transit.passOn(channel.pipeline().context(transit));
        },
        transit::discard);
  }

  private void passOn(ChannelHandlerContext context) {
    for (Event event : kept) {
      if (event.isRead) {
        context.fireChannelRead(event.value);
      } else {
        context.fireUserEventTriggered(event.value);
      }
    }
    context.fireChannelReadComplete().pipeline().remove(this);
  }

  private void discard() {
    kept.forEach(event -> ReferenceCountUtil.release(event.value));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    kept.add(new Event(bytes, /* isRead= */ true));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    kept.add(new Event(event, /* isRead= */ false));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
