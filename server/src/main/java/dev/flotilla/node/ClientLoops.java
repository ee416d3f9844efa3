package dev.flotilla.node;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import com.google.common.collect.Maps;
import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.api.Api;
import dev.flotilla.edge.api.hrana.TransferApi;
import dev.flotilla.edge.api.live.LiveApi;
import dev.flotilla.edge.http.ConnectionLimit;
import dev.flotilla.edge.http.HttpServer;
import dev.flotilla.edge.http.Service;
import dev.flotilla.edge.operation.OperationCache;
import dev.flotilla.edge.operation.SignIns;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.node.cpu.LoopCores;
import dev.flotilla.node.keys.KeyFetcher;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.netty.NettyLoop;
import dev.flotilla.transfer.Transfers;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The loops that serve an edge's clients. With none, the node's own loop does that too. */
final class ClientLoops {
  /** The node's loop could not keep up with the writes and remote queries of more. */
  private static final int MAX_COUNT = 8;

  private final SequencedMap<NettyLoop, HttpServer> servers = new LinkedHashMap<>();
  private final NettyLoop acceptor;

  /** Call it on the node's loop, {@code own}. */
  ClientLoops(NettyLoop own, Edge edge, Transfers transfers) {
    int count = Integer.getInteger("flotilla.fronts", usualCount());
    List<NettyLoop> loops =
        count == 0
            ? List.of(own)
            : Stream.generate(() -> new NettyLoop("clients", own::halt)).limit(count).toList();
    List<NodeContext> contexts =
        loops.stream().map(loop -> edge.context().on(loop, new SecureRandom())).toList();
    List<ClientLoop> clientLoops = ClientLoop.open(edge, contexts);
    Api api = new Api(edge);
    OperationCache operations = new OperationCache();
    edge.context().memoryGuard().addCache(operations::clear);
    Map<String, String> hosts = new ConcurrentHashMap<>();
    edge.context().roster().watch(node -> hosts.put(node.getName(), node.getHost()));
    SignIns signIns = new SignIns(edge, new KeyFetcher(hosts.values()));
    ConnectionLimit connectionLimit = new ConnectionLimit(edge.context().metrics());
    for (int i = 0; i < loops.size(); i++) {
      ClientLoop clientLoop = clientLoops.get(i);
      Service service =
          new TransferApi(
              new LiveApi(api.at(clientLoop), edge, clientLoop, transfers, operations, signIns),
              edge,
              clientLoop,
              transfers);
      servers.put(loops.get(i), new HttpServer(clientLoop.context(), service, connectionLimit));
    }
    if (count > 1) {
      HttpServer.balance(servers);
      LoopCores.watch(Stream.concat(Stream.of(own), loops.stream()).toList());
    }
    this.acceptor = loops.getFirst();
  }

  /**
   * Client loops answer most reads themselves, and the node's loop keeps a core for the rest. On
   * one or two cores, handing queries over costs more than a second thread gains.
   */
  private static int usualCount() {
    int cores = Runtime.getRuntime().availableProcessors();
    return cores <= 2 ? 0 : Math.min(cores - 1, MAX_COUNT);
  }

  ChannelFuture listen(InetSocketAddress address, @Nullable SslContext tls) {
    return acceptor.listen(address, tls, Maps.transformValues(servers, server -> server::serve));
  }

  /** Takes no more connections, and completes once the requests under way have been answered. */
  CompletableFuture<Void> finish(Channel listener) {
    acceptor.execute(() -> acceptor.stopListening(listener));
    List<CompletableFuture<Void>> finished = new ArrayList<>();
    servers.forEach(
        (loop, server) -> finished.add(supplyAsync(server::finish, loop).thenCompose(it -> it)));
    return Futures.all(finished);
  }

  /** Closes every client's connection. */
  void close() {
    servers.keySet().forEach(NettyLoop::close);
  }
}
