package dev.flotilla.node.rehearsal;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/** Finds ports on loopback that are free for both TCP and UDP, since a node's port takes both. */
public final class FreePorts {
  private FreePorts() {}

  public static List<Integer> find(int count) throws IOException {
    List<Integer> ports = new ArrayList<>();
    // Every socket stays open to the end, so that the kernel offers no port twice.
    try (Closer tried = Closer.create()) {
      while (ports.size() < count) {
        ServerSocket tcp = tried.register(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        if (isFreeForUdp(tcp.getLocalPort())) {
          ports.add(tcp.getLocalPort());
        }
      }
    }
    return ports;
  }

  private static boolean isFreeForUdp(int port) throws IOException {
    try {
      new DatagramSocket(port, InetAddress.getLoopbackAddress()).close();
      return true;
    } catch (BindException taken) {
      return false;
    }
  }
}
