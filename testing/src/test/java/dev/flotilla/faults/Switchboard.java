package dev.flotilla.faults;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The network between the machines: a TCP proxy for each pair of a dialler and an acceptor. */
final class Switchboard implements AutoCloseable {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int BACKLOG = 128;

  private record Pair(String from, String to) {}

  private final Map<Pair, Link> links = new ConcurrentHashMap<>();
  private final List<ServerSocket> listeners = new ArrayList<>();

  /** Gives the port at which {@code from} reaches what {@code to} serves on {@code port}. */
  int connect(String from, String to, int port, PacketLoss loss) throws IOException {
    ServerSocket listener = new ServerSocket(0, BACKLOG, LOOPBACK);
    listeners.add(listener);
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Socket dialler = listener.accept();
          Thread.startVirtualThread(
              () -> relay(dialler, port, link(from, to), link(to, from), loss));
        }
      } catch (IOException _) {
        // The switchboard was closed.
      }
    });
    return listener.getLocalPort();
  }

  private static void relay(Socket dialler, int port, Link there, Link back, PacketLoss loss) {
    try (dialler;
        Socket acceptor = new Socket(LOOPBACK, port)) {
      dialler.setTcpNoDelay(true);
      acceptor.setTcpNoDelay(true);
      Thread answers = Thread.startVirtualThread(() -> back.carry(acceptor, dialler, loss));
      there.carry(dialler, acceptor, loss);
      answers.join();
    } catch (IOException | InterruptedException _) {
      // The acceptor is down, and the dialler sees its connection close.
    }
  }

  private Link link(String from, String to) {
    return links.computeIfAbsent(new Pair(from, to), _ -> new Link());
  }

  /** The links from each of the senders to each of the receivers. */
  List<Link> from(Collection<String> senders, Collection<String> receivers) {
    return senders.stream()
        .flatMap(sender -> receivers.stream().map(receiver -> link(sender, receiver)))
        .toList();
  }

  List<Link> between(Collection<String> one, Collection<String> other) {
    List<Link> both = new ArrayList<>(from(one, other));
    both.addAll(from(other, one));
    return both;
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
    for (Link link : links.values()) {
      link.reset();
    }
  }
}
