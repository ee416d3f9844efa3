package dev.flotilla.usage.ledger;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.transport.Network;
import dev.flotilla.usage.LedgerCalls;
import java.util.function.IntFunction;

/** Connects a host's ledger shards to the network. */
public final class Ledger {
  private Ledger() {}

  /**
   * Serves {@link LedgerCalls}.
   *
   * @param shards gives this node's replica of a ledger shard, or throws {@code NOT_LEADER}
   */
  public static void serve(NodeContext context, IntFunction<LedgerShard> shards) {
    Network network = context.network();
    network.serve(
        ShardCalls.RECALL_ACCOUNTS,
        (_, recall) -> shards.apply(recall.getShard()).recall(recall.getAfter()));
    network.serve(
        LedgerCalls.USAGE,
        (_, query) -> shards.apply(query.getLedgerShard()).usage(query.getAccount()));
    network.serve(
        LedgerCalls.PERIOD, (_, query) -> shards.apply(query.getLedgerShard()).usage(query));
    network.serve(
        LedgerCalls.SOURCES, (_, query) -> shards.apply(query.getLedgerShard()).sources(query));
    network.serve(
        LedgerCalls.FULLEST,
        (_, query) -> shards.apply(query.getLedgerShard()).fullest(query.getLimit()));
    network.serve(
        LedgerCalls.COUNTED, (_, query) -> shards.apply(query.getLedgerShard()).counted(query));
    network.serve(
        LedgerCalls.REPORT, (_, report) -> shards.apply(report.getLedgerShard()).report(report));
    network.serve(
        LedgerCalls.KEEP_AUDIT, (_, block) -> shards.apply(block.getLedgerShard()).keep(block));
    network.serve(
        LedgerCalls.SEARCH_AUDIT, (_, query) -> shards.apply(query.getLedgerShard()).search(query));
    network.serve(
        LedgerCalls.DEMANDS, (_, demands) -> shards.apply(demands.getLedgerShard()).sum(demands));
    network.serve(
        LedgerCalls.QUOTAS,
        (_, query) -> shards.apply(query.getLedgerShard()).quotas(query.getVersion()));
  }
}
