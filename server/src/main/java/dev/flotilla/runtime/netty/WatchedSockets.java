package dev.flotilla.runtime.netty;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Netty's epoll, with a {@link DirectSocket} before each channel, and every open socket kept in the
 * set. Netty 4.2.21 removes one that waits for nothing, as a half-closed one does, and never adds
 * it again. So a write that then fills the socket fails, where it should wait for room.
 */
record WatchedSockets(IoHandler epoll, IdleTime idle) implements IoHandler {
  static IoHandlerFactory newFactory(IdleTime idle) {
    return executor -> new WatchedSockets(EpollIoHandler.newFactory().newHandler(executor), idle);
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    DirectSocket socket = new DirectSocket((EpollIoHandle) handle, idle);
    return new Registration(epoll.register(socket), socket);
  }

  @Override
  public void initialize() {
    epoll.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    if (context.canBlock()) {
      idle.begin();
    }
    int handled = epoll.run(context);
    idle.end();
    return handled;
  }

  @Override
  public void wakeup() {
    epoll.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> kind) {
    return epoll.isCompatible(kind);
  }

  @Override
  public void prepareToDestroy() {
    epoll.prepareToDestroy();
  }

  @Override
  public void destroy() {
    epoll.destroy();
  }

  private record Registration(IoRegistration inner, DirectSocket socket) implements IoRegistration {
    /** That flag alone asks for no event, and has a hang-up reported only once. */
    @Override
    public long submit(IoOps wanted) {
      socket.onSubmitted((EpollIoOps) wanted);
      return inner.submit(wanted.equals(EpollIoOps.NONE) ? EpollIoOps.EPOLLET : wanted);
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // It is Netty's signature.
    public <T> T attachment() {
      return inner.attachment();
    }

    @Override
    public boolean isValid() {
      return inner.isValid();
    }

    @Override
    public boolean cancel() {
      return inner.cancel();
    }
  }
}
