package dev.flotilla.runtime.netty;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.flotilla.runtime.Libc;
import io.netty.channel.unix.UnixChannel;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** What the kernel holds for a socket. Ask on its loop. Of a closed one, every answer is false. */
public final class SocketQueues {
  private static final long SIOCINQ = 0x541B;
  private static final long SIOCOUTQ = 0x5411;
  private static final MethodHandle IOCTL =
      Libc.function(
          "ioctl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
          Linker.Option.firstVariadicArg(2));

  private SocketQueues() {}

  public static boolean isAllRead(UnixChannel socket) {
    return isEmpty(socket, SIOCINQ);
  }

  public static boolean isAllAcknowledged(UnixChannel socket) {
    return isEmpty(socket, SIOCOUTQ);
  }

  private static boolean isEmpty(UnixChannel socket, long queue) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment bytes = arena.allocate(JAVA_INT);
      return socket.isOpen()
          && Libc.call(IOCTL, socket.fd().intValue(), queue, bytes) == 0
          && bytes.get(JAVA_INT, 0) == 0;
    }
  }
}
